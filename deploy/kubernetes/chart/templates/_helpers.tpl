{{/* Each of these that needs a part's name takes a list: the root context, and then that name. */}}

{{- define "lantern.labels" -}}
{{ dict "app" (index . 1) "region" (first .).Release.Name | toJson }}
{{- end }}

{{- define "lantern.keys" -}}
{{ .Values.replicas.secret | default (print .Release.Name "-keys") | quote }}
{{- end }}

{{/* Such as lantern.svc.cluster.local. */}}
{{- define "lantern.domain" -}}
{{- $first := include "lantern.replicas" . | fromJsonArray | first }}
{{- $first.peer | trimPrefix (printf "%s.%s." $first.id .Release.Name) | trimSuffix ":7400" }}
{{- end }}

{{- define "lantern.isPlain" -}}
{{ if kindIs "string" (fromYaml .Values.config).client_tls }}true{{ end }}
{{- end }}

{{/* Takes the root context, and the part's values. */}}
{{- define "lantern.pod" -}}
imagePullSecrets: {{ toJson (first .).Values.imagePullSecrets }}
nodeSelector: {{ toJson (last .).nodeSelector }}
tolerations: {{ toJson (last .).tolerations }}
automountServiceAccountToken: false
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "lantern.container" -}}
name: lantern
image: {{ required "give the image that you built, as in --set image=registry.example/lantern:TAG" .Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{- define "lantern.scraped" -}}
prometheus.io/scrape: "true"
prometheus.io/port: "9400"
{{- end }}

{{/* Takes the root context, the part's name, and whether clients from outside come to it. */}}
{{- define "lantern.service" -}}
{{- $root := first . }}
  {{- if last . }}
  annotations: {{ toJson $root.Values.service.annotations }}
  {{- end }}
spec:
  type: {{ last . | ternary $root.Values.service.type "ClusterIP" }}
  selector: {{ include "lantern.labels" . }}
  ports:
    - {name: client, port: {{ if include "lantern.isPlain" $root }}80{{ else }}443{{ end }}, targetPort: client}
{{- end }}

{{/* For a process that has no vote. */}}
{{- define "lantern.probes" -}}
startupProbe:
  httpGet: {path: /healthz, port: admin}
  periodSeconds: 1
  timeoutSeconds: 3
  failureThreshold: 300
livenessProbe:
  httpGet: {path: /healthz, port: admin}
  timeoutSeconds: 3
  failureThreshold: 6
readinessProbe:
  httpGet: {path: /readyz, port: admin}
  periodSeconds: 1
  timeoutSeconds: 3
{{- end }}
