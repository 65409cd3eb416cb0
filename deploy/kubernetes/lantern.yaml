# One region of three replicas. For more regions, apply a copy in each, list them all in every
# ConfigMap, and give the peer and admin ports names that resolve from the others.
#
# First make the keys. One peer certificate for *.lisbon.lantern.svc.cluster.local suits all pods.
#   kubectl create namespace lantern
#   kubectl -n lantern create secret generic lantern-keys --from-file=jwt.key --from-file=ca.pem \
#     --from-file=peer-cert.pem --from-file=peer-key.pem \
#     --from-file=client-cert.pem --from-file=client-key.pem
#
# Then apply this file, with your image's version put in:
#   sed 's/:VERSION/:0.6.0/; s/-VERSION/-0-6-0/' lantern.yaml | kubectl apply -f -
apiVersion: v1
kind: ConfigMap
metadata: {name: lantern, namespace: lantern}
data:
  lantern.yaml: |
    cluster: boards
    auth: {hmac_secret_file: /keys/jwt.key}
    client_tls: {cert: /keys/client-cert.pem, key: /keys/client-key.pem}
    peer_tls: {ca: /keys/ca.pem, cert: /keys/peer-cert.pem, key: /keys/peer-key.pem}
    regions:
      lisbon:
        - id: lisbon-0
          client: lisbon-0.lisbon.lantern.svc.cluster.local:8080
          peer: lisbon-0.lisbon.lantern.svc.cluster.local:7400
          admin: lisbon-0.lisbon.lantern.svc.cluster.local:9400
        - id: lisbon-1
          client: lisbon-1.lisbon.lantern.svc.cluster.local:8080
          peer: lisbon-1.lisbon.lantern.svc.cluster.local:7400
          admin: lisbon-1.lisbon.lantern.svc.cluster.local:9400
        - id: lisbon-2
          client: lisbon-2.lisbon.lantern.svc.cluster.local:8080
          peer: lisbon-2.lisbon.lantern.svc.cluster.local:7400
          admin: lisbon-2.lisbon.lantern.svc.cluster.local:9400
---
# The pods' own names. Replicas must find each other before any of them can be ready.
apiVersion: v1
kind: Service
metadata: {name: lisbon, namespace: lantern}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: lantern, region: lisbon}
  ports:
    - {name: peer, port: 7400}
    - {name: peer-udp, port: 7400, protocol: UDP}
    - {name: admin, port: 9400}
---
# This name resolves while some pod is ready and not being deleted. The preStop hook looks it up.
apiVersion: v1
kind: Service
metadata: {name: lisbon-staying, namespace: lantern}
spec:
  clusterIP: None
  selector: {app: lantern, region: lisbon}
  ports:
    - {name: admin, port: 9400}
---
# Any replica serves any client, so this needs no stickiness.
apiVersion: v1
kind: Service
metadata: {name: lisbon-clients, namespace: lantern}
spec:
  type: LoadBalancer
  selector: {app: lantern, region: lisbon}
  ports:
    - {name: client, port: 443, targetPort: client}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: lisbon, namespace: lantern}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: lantern, region: lisbon}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: lisbon, namespace: lantern}
spec:
  serviceName: lisbon
  replicas: 3
  # A new region forms only once all its replicas are up together. Updates still go one by one.
  # They may ignore minReadySeconds then, so the startup probe and the preStop hook set their pace.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: lantern, region: lisbon}
  template:
    metadata:
      labels: {app: lantern, region: lisbon}
      annotations:
        # The cluster autoscaler ends a pod after 10 minutes, even while its region needs its vote.
        cluster-autoscaler.kubernetes.io/safe-to-evict: "false"
    spec:
      # The preStop hook may have to wait for another pod to be mended. Otherwise a pod stops within
      # the config's drain and 10 s. A shorter grace period does not end a running hook; this does:
      #   kubectl -n lantern exec POD -- touch /tmp/stop-now
      terminationGracePeriodSeconds: 86400
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: lantern}
      containers:
        - name: lantern
          image: lantern:VERSION
          args: [serve, --config=/config/lantern.yaml, --replica=$(POD), --data=/data/replica, --bind=0.0.0.0]
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            # The rollback guard's place. It shows that the data volume has gone back to a snapshot.
            - {name: CACHE_DIRECTORY, value: /guard}
            # With no CPU limit, the JVM would size its threads for the whole node. Keep this equal
            # to the CPU request.
            - {name: JAVA_OPTS, value: "-XX:ActiveProcessorCount=2"}
          ports:
            - {name: client, containerPort: 8080}
            - {name: peer, containerPort: 7400}
            - {name: peer-udp, containerPort: 7400, protocol: UDP}
            - {name: admin, containerPort: 9400}
          resources:
            # No CPU limit: throttling would pause the lanes that this replica leads.
            requests: {cpu: "2", memory: 8Gi}
            limits: {memory: 8Gi}
          # A pod is not Ready, so the next is not taken, until it votes. It may wait days for that.
          startupProbe:
            httpGet: {path: /votez, port: admin}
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
          # A rollout ignores the disruption budget, so a pod waits here while its vote is needed.
          # If no other pod is staying for a minute, the whole region is being deleted.
          lifecycle:
            preStop:
              exec:
                command:
                  - bash
                  - -c
                  - |
                    is_needed() (
                      exec 3<>/dev/tcp/127.0.0.1/9400 &&
                        printf 'GET /stopz HTTP/1.0\r\n\r\n' >&3 &&
                        read -r -t 5 _ status _ <&3 &&
                        [ "$status" = 409 ]
                    )
                    alone=0
                    while ((alone++ < 60)) && [ ! -e /tmp/stop-now ] && is_needed; do
                      getent hosts lisbon-staying.lantern.svc.cluster.local. >/dev/null && alone=0
                      sleep 1
                    done
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: guard, mountPath: /guard}
            - {name: config, mountPath: /config}
            # No subPath, so that rotated keys arrive.
            - {name: keys, mountPath: /keys}
            - {name: marker, mountPath: /dev/shm}
            # Native libraries are unpacked here.
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: config, configMap: {name: lantern}}
        - {name: keys, secret: {secretName: lantern-keys, defaultMode: 0440}}
        # The marker outlives a crashed container. A new pod counts as a rebooted machine.
        - {name: marker, emptyDir: {medium: Memory, sizeLimit: 16Mi}}
        - {name: tmp, emptyDir: {}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 100Gi}}
    # It must outlive the pod, and must never go back to a snapshot: leave it out of backups.
    - metadata: {name: guard}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 1Gi}}
---
# Orders the region to form, once. It does nothing to a region that has formed. Keep the finished
# job, so that applying this file again gives no second order, and never make it an init container.
# A job's image cannot change, so each version has a job of its own.
apiVersion: batch/v1
kind: Job
metadata: {name: lisbon-form-VERSION, namespace: lantern}
spec:
  backoffLimit: 2
  template:
    metadata:
      labels: {app: lantern-form, region: lisbon}
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: form
          image: lantern:VERSION
          args: [form, --config=/config/lantern.yaml, --region=lisbon, --timeout=20m]
          resources:
            requests: {cpu: 100m, memory: 512Mi}
            limits: {memory: 512Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /config}
            - {name: keys, mountPath: /keys}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: config, configMap: {name: lantern}}
        # It signs an admin token of its own.
        - name: keys
          secret: {secretName: lantern-keys, defaultMode: 0440, items: [{key: jwt.key, path: jwt.key}]}
        - {name: tmp, emptyDir: {}}
