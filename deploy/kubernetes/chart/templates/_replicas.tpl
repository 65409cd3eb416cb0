{{/* The config's entries for this region, as JSON. It fails unless they are the pods' own names. */}}
{{- define "lantern.replicas" -}}
{{- $hint := "give the file that `lantern init --pods` wrote, as in --set-file config=cluster/lantern.yaml" }}
{{- $config := required $hint .Values.config | fromYaml }}
{{- if not (kindIs "map" $config.regions) }}
  {{- fail (printf "the config has no regions (%s); %s" ($config.Error | default "none is listed") $hint) }}
{{- end }}
{{- $region := .Release.Name }}
{{- $replicas := get $config.regions $region }}
{{- if not $replicas }}
  {{- fail (printf "the config has no region %s; name the release one of: %s" $region (keys $config.regions | sortAlpha | join ", ")) }}
{{- end }}
{{- range $ordinal, $replica := $replicas }}
  {{- $id := printf "%s-%d" $region $ordinal }}
  {{- if ne (toString $replica.id) $id }}
    {{- fail (printf "the config has %v where the pod is %s; ids count up from %s-0" $replica.id $id $region) }}
  {{- end }}
  {{- $host := printf "%s.%s.%s.svc." $id $region $.Release.Namespace }}
  {{- range $use, $port := dict "client" ":8080" "peer" ":7400" "admin" ":9400" }}
    {{- $address := get $replica $use | toString }}
    {{- if not (and (hasPrefix $host $address) (hasSuffix $port $address)) }}
      {{- fail (printf "the config gives %s the %s address %q, but in the namespace %s it is %sDOMAIN%s" $id $use $address $.Release.Namespace $host $port) }}
    {{- end }}
  {{- end }}
{{- end }}
{{- toJson $replicas }}
{{- end }}
