{{- if .Release.IsInstall }}
# Orders the region to form. It does nothing to a region that has formed. Keep the finished job, so
# that a tool which applies these files again gives no second order. A job's image cannot change,
# so for such tools its name depends on the image.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-form-{{ sha256sum .Values.image | trunc 8 }}
spec:
  backoffLimit: 2
  template:
    metadata:
      labels: {{ include "lantern.labels" (list . "lantern-form") }}
    spec:
      {{- include "lantern.pod" (list . .Values.replicas) | nindent 6 }}
      restartPolicy: Never
      containers:
        - {{ include "lantern.container" . | indent 10 | trim }}
          args: [form, --config=/keys/lantern.yaml, --region={{ .Release.Name }}, --timeout=20m]
          # It signs a token with admin.key or jwt.key. A cluster with neither puts one in the secret.
          env:
            - name: LANTERN_TOKEN
              valueFrom:
                secretKeyRef: {name: {{ include "lantern.keys" . }}, key: admin-token, optional: true}
          resources:
            requests: {cpu: 100m, memory: 512Mi}
            limits: {memory: 512Mi}
          volumeMounts:
            - {name: config-and-keys, mountPath: /keys}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: config-and-keys
          projected:
            defaultMode: 0440
            sources:
              - secret:
                  name: {{ include "lantern.keys" . }}
                  items: [{key: jwt.key, path: jwt.key}, {key: admin.key, path: admin.key}]
                  optional: true
              - configMap: {name: {{ .Release.Name }}}
        - {name: tmp, emptyDir: {}}
{{- end }}
