{{- $values := .Values.networkPolicy }}
{{- $here := printf ".%s:7400" (include "lantern.domain" .) }}
{{- range $replicas := (fromYaml .Values.config).regions }}
  {{- range $replicas }}
    {{- if not (or $values.otherRegions (hasSuffix $here (toString .peer))) }}
      {{- fail (printf "%v is outside this namespace, and would be shut out; set networkPolicy.otherRegions, as in deploy/kubernetes/two-regions" .id) }}
    {{- end }}
  {{- end }}
{{- end }}
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ .Release.Name }}
spec:
  podSelector:
    matchLabels: {region: {{ quote .Release.Name }}}
    matchExpressions:
      - {key: app, operator: In, values: [lantern, lantern-gateway, lantern-outbox]}
  policyTypes: [Ingress]
  ingress:
    - ports: [{port: 8080}]
    - ports: [{port: 7400}, {port: 7400, protocol: UDP}, {port: 9400}]
      from:
        - podSelector:
            matchExpressions:
              - {key: app, operator: In, values: [lantern, lantern-gateway, lantern-form]}
        {{- range $values.otherRegions }}
        - {{ toJson . }}
        {{- end }}
    {{- /* To Kubernetes an empty list means everyone. */}}
    {{- with $values.operators }}
    - ports: [{port: 9400}]
      from: {{ toJson . }}
    {{- end }}
