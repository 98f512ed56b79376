# Three nodes, and a job that forms them. docs/kubernetes.md has the steps.
apiVersion: v1
kind: Service
metadata:
  name: nodes
spec:
  clusterIP: None
  # A node becomes ready only by reaching the others.
  publishNotReadyAddresses: true
  selector: {app: surety}
  ports:
    - {name: peers, port: 7402}
---
apiVersion: v1
kind: Service
metadata:
  name: surety
spec:
  selector: {app: surety}
  ports:
    - {name: http, port: 7400}
    - {name: mqtt, port: 7403}
    - {name: postgresql, port: 7404}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: surety
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: surety}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: surety
spec:
  serviceName: nodes
  replicas: 3
  # They must start together, since none is ready alone.
  podManagementPolicy: Parallel
  # Under that policy, Kubernetes' own rollout would stop a second pod while one is down. See docs/kubernetes.md.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: surety}
  template:
    metadata:
      labels: {app: surety}
    spec:
      affinity:
        # Surety cannot tell that two pods share a machine.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: surety}
      securityContext: {runAsNonRoot: true, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch}
      containers:
        - name: node
          image: surety
          args:
            - node
            - --id=$(POD_NAME)
            - --dir=/var/lib/surety/data
            - --port=7400
            - --listen=0.0.0.0
            - --advertise=$(POD_NAME).nodes
            - --seeds=surety-0.nodes:7402,surety-1.nodes:7402,surety-2.nodes:7402
            - --secrets=/etc/surety
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
          resources:
            limits: {cpu: "2", memory: 8Gi}
          startupProbe:
            httpGet: {path: /live, port: 7400, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: {path: /live, port: 7400, scheme: HTTPS}
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /health, port: 7400, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 3
          volumeMounts:
            - {name: data, mountPath: /var/lib/surety}
            - {name: secrets, mountPath: /etc/surety, readOnly: true}
      volumes:
        - name: secrets
          # 0440
          secret: {secretName: surety-node, defaultMode: 288}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: surety-init
spec:
  # A job cannot be changed, so it must be gone before this file is applied with another image.
  ttlSecondsAfterFinished: 600
  template:
    spec:
      restartPolicy: OnFailure
      securityContext: {runAsNonRoot: true, fsGroup: 10001}
      containers:
        - name: init
          image: surety
          args:
            - init
            - --ca=/etc/surety-admin/ca.pem
            - --token-file=/etc/surety-admin/admin.token
            - https://surety-0.nodes:7400
            - https://surety-1.nodes:7400
            - https://surety-2.nodes:7400
          volumeMounts:
            - {name: admin, mountPath: /etc/surety-admin, readOnly: true}
      volumes:
        - name: admin
          secret: {secretName: surety-admin, defaultMode: 288}
