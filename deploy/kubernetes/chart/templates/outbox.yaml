{{- if .Values.outbox.enabled }}
{{- $labels := include "lantern.labels" (list . "lantern-outbox") }}
{{- $secret := .Values.outbox.secret | default (print .Release.Name "-outbox") | quote }}
{{- $clients := printf "%s-clients.%s" .Release.Name (include "lantern.domain" .) }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-outbox
spec:
  replicas: {{ .Values.outbox.count }}
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ $labels }}
      annotations:
        {{- include "lantern.scraped" . | nindent 8 }}
    spec:
      {{- include "lantern.pod" (list . .Values.outbox) | nindent 6 }}
      containers:
        - {{ include "lantern.container" . | indent 10 | trim }}
          args:
            - outbox
            - --admin=0.0.0.0:9400
            # A file, so that a renewed token needs no restart.
            - --token-file=/keys/token
            {{- if .Values.outbox.noPulse }}
            - --no-pulse
            {{- end }}
            {{- if .Values.outbox.url }}
            - {{ print "--url=" .Values.outbox.url | quote }}
            {{- else if include "lantern.isPlain" . }}
            - --url=http://{{ $clients }}:80
            {{- else }}
            - --url=https://{{ $clients }}:443
            - --ca=/keys/ca.pem
            {{- end }}
          env:
            - name: DATABASE_URL
              valueFrom:
                secretKeyRef: {name: {{ $secret }}, key: database-url}
            - {name: JAVA_OPTS, value: "-XX:ActiveProcessorCount=2"}
          ports:
            - {name: admin, containerPort: 9400}
          resources:
            requests: {cpu: 250m, memory: 1Gi}
            limits: {memory: 1Gi}
          {{- include "lantern.probes" . | nindent 10 }}
          volumeMounts:
            - {name: keys, mountPath: /keys}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: keys
          projected:
            defaultMode: 0440
            sources:
              - secret: {name: {{ $secret }}, items: [{key: token, path: token}]}
              - secret:
                  name: {{ include "lantern.keys" . }}
                  items: [{key: ca.pem, path: ca.pem}]
                  optional: true
        - {name: tmp, emptyDir: {}}
{{- end }}
