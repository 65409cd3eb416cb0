{{- $labels := include "lantern.labels" (list . "lantern") }}
# The pods' own names. Replicas must find each other before any of them can be ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{ $labels }}
  ports:
    - {name: peer, port: 7400}
    - {name: peer-udp, port: 7400, protocol: UDP}
    - {name: admin, port: 9400}
---
# This name resolves while some pod is ready and not being deleted. The preStop hook looks it up.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-staying
spec:
  clusterIP: None
  selector: {{ $labels }}
  ports:
    - {name: admin, port: 9400}
---
# Any replica serves any client, so this needs no stickiness.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-clients
{{- include "lantern.service" (list . "lantern" (not .Values.gateways.enabled)) }}
