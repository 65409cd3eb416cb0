{{- if .Values.gateways.enabled }}
{{- $labels := include "lantern.labels" (list . "lantern-gateway") }}
{{- $name := print .Release.Name "-gateways" }}
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
{{- include "lantern.service" (list . "lantern-gateway" true) }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
spec:
  maxUnavailable: 10%
  selector:
    matchLabels: {{ $labels }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ $name }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: {{ $name }}}
  minReplicas: {{ .Values.gateways.min }}
  maxReplicas: {{ .Values.gateways.max }}
  # This leaves room for a storm. Quiet connections use little CPU, so set gateways.min by your viewers.
  metrics:
    - type: Resource
      resource:
        name: cpu
        target: {type: Utilization, averageUtilization: 40}
  behavior:
    # Open connections stay where they are, so a new pod takes a while to lower the average.
    scaleUp:
      stabilizationWindowSeconds: 60
      policies: [{type: Percent, value: 50, periodSeconds: 60}]
    # Each pod that goes makes its clients reconnect.
    scaleDown:
      stabilizationWindowSeconds: 900
      policies: [{type: Pods, value: 1, periodSeconds: 120}]
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
spec:
  strategy:
    rollingUpdate: {maxSurge: 10%, maxUnavailable: 0}
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ $labels }}
      annotations:
        {{- include "lantern.scraped" . | nindent 8 }}
    spec:
      {{- include "lantern.pod" (list . .Values.gateways) | nindent 6 }}
      # A gateway ends by itself within the config's drain.
      terminationGracePeriodSeconds: 600
      topologySpreadConstraints:
        {{- range compact (list "kubernetes.io/hostname" .Values.replicas.zoneLabel) | uniq }}
        - topologyKey: {{ quote . }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{ $labels }}
        {{- end }}
      containers:
        - {{ include "lantern.container" . | indent 10 | trim }}
          args:
            - gateway
            - --config=/keys/lantern.yaml
            - --region={{ .Release.Name }}
            - --client=0.0.0.0:8080
            - --admin=$(POD_IP):9400
          env:
            # Commands reach a gateway by this, and its pod has no name in DNS.
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            # With no CPU limit, the JVM would size its threads for the whole node.
            - {name: JAVA_OPTS, value: "-XX:ActiveProcessorCount=2"}
          ports:
            - {name: client, containerPort: 8080}
            - {name: admin, containerPort: 9400}
          resources:
            requests: {cpu: "1", memory: 1Gi}
            limits: {memory: 1Gi}
          {{- include "lantern.probes" . | nindent 10 }}
          volumeMounts:
            - {name: config-and-keys, mountPath: /keys}
            # For native libraries, and the half-sent frames of stalled readers.
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: config-and-keys
          projected:
            defaultMode: 0440
            sources:
              - secret:
                  name: {{ .Values.gateways.secret | default (print .Release.Name "-gateway-keys") | quote }}
              - configMap: {name: {{ .Release.Name }}}
        - {name: tmp, emptyDir: {}}
{{- end }}
