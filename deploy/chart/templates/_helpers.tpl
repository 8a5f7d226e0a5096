{{- define "waypost.labels" -}}
app.kubernetes.io/name: waypost
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* What follows a pod's name in its address. The pods' search path adds the cluster's domain. */}}
{{- define "waypost.addressSuffix" -}}
.{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc:{{ .Values.port }}
{{- end }}

{{- define "waypost.clientPorts" -}}
- {name: http, port: {{ .Values.port }}}
- {name: binary, port: {{ add .Values.port 1 }}}
- {name: mqtt, port: {{ add .Values.port 3 }}}
{{- end }}

{{/* Java does not see a request of CPU, and would measure a node's load against the whole machine. */}}
{{- define "waypost.coresOption" -}}
{{- with dig "requests" "cpu" "" (.Values.resources | default dict) | toString -}}
{{- $cores := divf (trimSuffix "m" . | float64) (hasSuffix "m" . | ternary 1000 1) -}}
-XX:ActiveProcessorCount={{ ceil $cores | int }}
{{- end -}}
{{- end }}
