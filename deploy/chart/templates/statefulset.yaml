{{- if and .Values.zones (gt (int .Values.replicas) 3) (semverCompare "<1.35.0-0" .Capabilities.KubeVersion.Version) }}
{{- fail "before Kubernetes 1.35 a pod is not told its zone, so with more than three pods one zone could hold two of a shard's replicas. Keep to three, or accept that with zones=false" }}
{{- end }}
{{- $scheme := empty .Values.tlsSecret | ternary "HTTP" "HTTPS" -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  namespace: {{ .Release.Namespace | quote }}
  labels: {{- include "waypost.labels" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-nodes
  replicas: {{ .Values.replicas }}
  # No pod is ready alone, so OrderedReady would never start the second.
  podManagementPolicy: Parallel
  updateStrategy:
    type: RollingUpdate
  selector:
    matchLabels: {{- include "waypost.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "waypost.labels" . | nindent 8 }}
      annotations: {{- toYaml .Values.podAnnotations | nindent 8 }}
    spec:
      {{- with .Values.serviceAccount }}
      serviceAccountName: {{ quote . }}
      {{- end }}
      automountServiceAccountToken: false
      enableServiceLinks: false
      # The sleep below, and up to 20 s in which the node hands over its shards.
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      imagePullSecrets: {{- toYaml .Values.imagePullSecrets | nindent 8 }}
      nodeSelector: {{- toYaml .Values.nodeSelector | nindent 8 }}
      tolerations: {{- toYaml .Values.tolerations | nindent 8 }}
      {{- if .Values.onePerMachine }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "waypost.labels" . | nindent 18 }}
      {{- end }}
      {{- if .Values.zones }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- include "waypost.labels" . | nindent 14 }}
      {{- end }}
      containers:
        - name: waypost
          image: {{ .Values.image | quote }}
          args:
            - node
            - --data=/var/lib/waypost
            - --listen=0.0.0.0:{{ .Values.port }}
            - --advertise=$(POD_NAME){{ include "waypost.addressSuffix" . }}
            - --join=$(JOIN)
            - --secret-file=/etc/waypost/join/secret
            {{- if .Values.zones }}
            - --rack
            - $(ZONE)
            {{- end }}
            {{- if .Values.tlsSecret }}
            - --tls-cert=/etc/waypost/tls/tls.crt
            - --tls-key=/etc/waypost/tls/tls.key
            {{- end }}
            {{- range .Values.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            # Kubernetes 1.35 copies this label from the machine. Without it, the rack is empty.
            - name: ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
            - name: JOIN
              valueFrom:
                configMapKeyRef: {name: {{ .Release.Name }}-join, key: join}
            # A pod comes back at a new IP address, and Java would keep the old one for 30 s.
            - name: WAYPOST_JAVA_OPTS
              value: {{ print "-Dsun.net.inetaddr.ttl=2 " (include "waypost.coresOption" .) " " .Values.javaOptions | trim | quote }}
          {{- with .Values.bucketSecret }}
          envFrom:
            - secretRef: {name: {{ quote . }}}
          {{- end }}
          ports:
            {{- range $offset, $name := list "http" "binary" "peers" "mqtt" }}
            - {name: {{ $name }}, containerPort: {{ add $.Values.port $offset }}}
            {{- end }}
          # This answers while the node reads its files, so a long start needs no startup probe.
          livenessProbe:
            httpGet: {path: /healthz, port: http, scheme: {{ $scheme }}}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: http, scheme: {{ $scheme }}}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 3
          lifecycle:
            # Time for the Service to stop sending new connections here.
            preStop:
              sleep: {seconds: 3}
          resources: {{- toYaml .Values.resources | nindent 12 }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/waypost}
            - {name: tmp, mountPath: /tmp}
            - {name: join, mountPath: /etc/waypost/join, readOnly: true}
            {{- if .Values.tlsSecret }}
            - {name: tls, mountPath: /etc/waypost/tls, readOnly: true}
            {{- end }}
      volumes:
        - {name: tmp, emptyDir: {}}
        - {name: join, secret: {secretName: {{ quote .Values.joinSecret }}}}
        {{- with .Values.tlsSecret }}
        - {name: tls, secret: {secretName: {{ quote . }}}}
        {{- end }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests:
            storage: {{ .Values.storage.size | quote }}
