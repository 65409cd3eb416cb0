{{- if .Values.monitoring.enabled }}
{{- range $job, $apps := dict "lantern" (list "lantern" "lantern-gateway") "lantern-outbox" (list "lantern-outbox") }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ $.Release.Name }}-{{ $job }}
  labels: {{ toJson $.Values.monitoring.labels }}
spec:
  selector:
    matchLabels: {region: {{ quote $.Release.Name }}}
    matchExpressions:
      - {key: app, operator: In, values: {{ toJson $apps }}}
  podMetricsEndpoints:
    - port: admin
      interval: 15s
      # The alerts and the dashboard need these labels.
      relabelings:
        - {targetLabel: job, replacement: {{ $job }}}
        - {targetLabel: region, replacement: {{ quote $.Release.Name }}}
        {{- if eq $job "lantern-outbox" }}
        - {targetLabel: database, replacement: {{ quote (print $.Release.Namespace "/" $.Release.Name) }}}
        {{- end }}
---
{{- end }}
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ .Release.Name }}
  labels: {{ toJson .Values.monitoring.labels }}
spec:
  {{- .Files.Get "files/alerts.yaml" | fromYaml | toYaml | nindent 2 }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-dashboard
  labels: {grafana_dashboard: "1"}
data:
  lantern.json: {{ .Files.Get "files/lantern.json" | fromJson | toJson | quote }}
{{- end }}
