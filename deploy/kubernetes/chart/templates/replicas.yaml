{{- $labels := include "lantern.labels" (list . "lantern") }}
{{- $values := .Values.replicas }}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ $labels }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
spec:
  serviceName: {{ .Release.Name }}
  replicas: {{ include "lantern.replicas" . | fromJsonArray | len }}
  # A new region forms only once all its replicas are up together. Updates still go one by one.
  # They may ignore minReadySeconds then, so the startup probe and the preStop hook set their pace.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{ $labels }}
  template:
    metadata:
      labels: {{ $labels }}
      annotations:
        {{- include "lantern.scraped" . | nindent 8 }}
        # The cluster autoscaler ends a pod after 10 minutes, even while its region needs its vote.
        cluster-autoscaler.kubernetes.io/safe-to-evict: "false"
    spec:
      {{- include "lantern.pod" (list . $values) | nindent 6 }}
      # The preStop hook may have to wait for another pod to be mended. Otherwise a pod stops within
      # the config's drain and 10 s.
      terminationGracePeriodSeconds: 86400
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{ $labels }}
      {{- with $values.zoneLabel }}
      # A volume ties its pod to a zone for good, so an uneven start would never mend.
      topologySpreadConstraints:
        - topologyKey: {{ quote . }}
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{ $labels }}
      {{- end }}
      containers:
        - {{ include "lantern.container" . | indent 10 | trim }}
          args: [serve, --replica=$(POD), --data=/data/replica, --bind=0.0.0.0]
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - {name: LANTERN_CONFIG, value: /keys/lantern.yaml}
            # The rollback guard's place. It shows that the data volume has gone back to a snapshot.
            - {name: CACHE_DIRECTORY, value: /guard}
            # With no CPU limit, the JVM would size its threads for the whole node.
            - {name: JAVA_OPTS, value: "-XX:ActiveProcessorCount={{ $values.cores }}"}
          ports:
            - {name: client, containerPort: 8080}
            - {name: peer, containerPort: 7400}
            - {name: peer-udp, containerPort: 7400, protocol: UDP}
            - {name: admin, containerPort: 9400}
          resources:
            requests: {cpu: {{ quote $values.cores }}, memory: {{ quote $values.memory }}}
            limits: {memory: {{ quote $values.memory }}}
          # A pod is not Ready, so the next is not taken, until it votes. It may wait days for that.
          startupProbe:
            httpGet: {path: "/votez?non_voter=ok", port: admin}
            periodSeconds: 2
            timeoutSeconds: 3
            failureThreshold: 1000000
          livenessProbe:
            httpGet: {path: /healthz, port: admin}
            timeoutSeconds: 3
            failureThreshold: 6
            terminationGracePeriodSeconds: 45
          readinessProbe:
            httpGet: {path: /readyz, port: admin}
            periodSeconds: 2
            timeoutSeconds: 3
          lifecycle:
            preStop:
              exec:
                command:
                  - bash
                  - -c
                  - {{ .Files.Get "files/wait-while-needed.sh" | quote }}
                  - wait-while-needed
                  - {{ .Release.Name }}-staying.{{ include "lantern.domain" . }}.
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: guard, mountPath: /guard}
            # No subPath, so that a changed config and rotated keys arrive.
            - {name: config-and-keys, mountPath: /keys}
            - {name: marker, mountPath: /dev/shm}
            # Native libraries are unpacked here.
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: config-and-keys
          projected:
            defaultMode: 0440
            # The later source hides any copy of the config that is in the secret.
            sources:
              - secret: {name: {{ include "lantern.keys" . }}}
              - configMap: {name: {{ .Release.Name }}}
        # The marker outlives a crashed container. A new pod counts as a rebooted machine.
        - {name: marker, emptyDir: {medium: Memory, sizeLimit: 16Mi}}
        - {name: tmp, emptyDir: {}}
  # The guard must outlive the pod, and must never go back to a snapshot: leave it out of backups.
  volumeClaimTemplates:
    {{- range $name, $size := dict "data" $values.storage "guard" "1Gi" }}
    - metadata: {name: {{ $name }}}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ quote $size }}}}
        {{- with $values.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
    {{- end }}
