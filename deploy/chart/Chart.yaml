apiVersion: v2
name: waypost
description: A cluster that turns vehicles' positions into geofence alerts
type: application
version: 0.7.0
# For the sleep before a pod stops.
kubeVersion: ">=1.30.0-0"
