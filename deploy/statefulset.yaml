# Five nodes in Kubernetes. docs/guide/deployment.md has the commands.
apiVersion: v1
kind: Service
metadata:
  name: reelstore
spec:
  clusterIP: None
  publishNotReadyAddresses: true # The nodes need each other to become ready.
  selector: {app: reelstore}
  ports:
    - {name: native, port: 7400}
---
apiVersion: v1
kind: Service
metadata:
  name: reelstore-s3
spec:
  selector: {app: reelstore}
  ports:
    - {name: s3, port: 7401}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: reelstore
spec:
  maxUnavailable: 1 # A bucket waits if two of its nodes restart beside a third that is down.
  selector:
    matchLabels: {app: reelstore}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: reelstore
spec:
  serviceName: reelstore
  replicas: 5
  podManagementPolicy: Parallel # No node becomes ready alone. Updates still replace one pod at a time.
  selector:
    matchLabels: {app: reelstore}
  template:
    metadata:
      labels: {app: reelstore}
    spec:
      terminationGracePeriodSeconds: 60
      securityContext: {runAsUser: 7400, runAsGroup: 7400, fsGroup: 7400, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: reelstore}
      containers:
        - name: reelstore
          image: reelstore:latest # Built from deploy/Dockerfile.
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: NAMESPACE
              valueFrom:
                fieldRef: {fieldPath: metadata.namespace}
          args:
            - server
            - --id=$(POD_NAME)
            - --address=$(POD_NAME).reelstore.$(NAMESPACE).svc:7400
            - --listen=:7400
            - --join=reelstore-0.reelstore.$(NAMESPACE).svc:7400,reelstore-1.reelstore.$(NAMESPACE).svc:7400,reelstore-2.reelstore.$(NAMESPACE).svc:7400
            - --data-dir=/volume/data
            - --secret-file=/secret/cluster.secret
            - --s3-listen=:7401
            - --admin-listen=:7402
            - --allow-plain-http
            - --shutdown-delay=10s
          resources:
            requests: {cpu: "1", memory: 1Gi}
            limits: {memory: 1Gi}
          livenessProbe: # It passes during the start too, however long the node reads its log.
            httpGet: {path: /healthz, port: 7402}
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe: # A rolling update must wait until every copy votes again.
            httpGet: {path: /readyz, port: 7402}
            periodSeconds: 2
            timeoutSeconds: 5
          volumeMounts:
            - {name: volume, mountPath: /volume}
            - {name: secret, mountPath: /secret, readOnly: true}
      volumes:
        - name: secret
          secret: {secretName: reelstore, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: volume
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
