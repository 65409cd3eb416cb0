# Gateways for the region in lantern.yaml. Point clients at this Service in place of lisbon-clients.
#
# They share the replicas' config, and have keys of their own, from `lantern init`'s gateway folder:
#   kubectl -n lantern create secret generic lantern-gateway-keys --from-file=jwt.key \
#     --from-file=ca.pem --from-file=peer-cert.pem --from-file=peer-key.pem \
#     --from-file=client-cert.pem --from-file=client-key.pem
apiVersion: v1
kind: Service
metadata: {name: lisbon-gateways, namespace: lantern}
spec:
  type: LoadBalancer
  selector: {app: lantern-gateway, region: lisbon}
  ports:
    - {name: client, port: 443, targetPort: client}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: lisbon-gateways, namespace: lantern}
spec:
  maxUnavailable: 10%
  selector:
    matchLabels: {app: lantern-gateway, region: lisbon}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata: {name: lisbon-gateways, namespace: lantern}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: lisbon-gateways}
  minReplicas: 3
  maxReplicas: 60
  # This leaves room for a storm. Quiet connections use little CPU, so where an adapter serves
  # Prometheus metrics, also add lantern_connections as a Pods metric, with an average of 11000.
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
metadata: {name: lisbon-gateways, namespace: lantern}
spec:
  strategy:
    rollingUpdate: {maxSurge: 10%, maxUnavailable: 0}
  selector:
    matchLabels: {app: lantern-gateway, region: lisbon}
  template:
    metadata:
      labels: {app: lantern-gateway, region: lisbon}
    spec:
      # The config's drain, and 10 s.
      terminationGracePeriodSeconds: 30
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: lantern-gateway, region: lisbon}
      containers:
        - name: lantern
          image: lantern:VERSION
          args:
            - gateway
            - --config=/config/lantern.yaml
            - --region=lisbon
            - --client=0.0.0.0:8080
            - --admin=$(POD):9400
          env:
            # The pod's name resolves to its address, and is what `lantern status` then calls it.
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            # With no CPU limit, the JVM would size its threads for the whole node. With less than
            # 2 GiB, it would pick the serial collector.
            - {name: JAVA_OPTS, value: "-XX:ActiveProcessorCount=2 -XX:+UseG1GC"}
          ports:
            - {name: client, containerPort: 8080}
            - {name: admin, containerPort: 9400}
          resources:
            requests: {cpu: "1", memory: 1Gi}
            limits: {memory: 1Gi}
          livenessProbe:
            httpGet: {path: /healthz, port: admin}
            timeoutSeconds: 3
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: admin}
            periodSeconds: 1
            timeoutSeconds: 3
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /config}
            - {name: keys, mountPath: /keys}
            # For native libraries, and the half-sent frames of stalled readers.
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: config, configMap: {name: lantern}}
        - {name: keys, secret: {secretName: lantern-gateway-keys, defaultMode: 0440}}
        - {name: tmp, emptyDir: {}}
