# Running pods take up a change, so nothing restarts them for one.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
data:
  lantern.yaml: {{ toJson .Values.config }}
