# Three nodes, one in each zone. They need kubernetes-zookeeper.yaml, and the secrets and the bucket in docs/deployment.md.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: epochstore
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: epochstore
data:
  node.yaml: |
    store: s3://YOUR-BUCKET/prod?region=eu-west-1
    bind: 0.0.0.0
    http-port: 7480
    tls-identity: /etc/epochstore/tls/node.pem
    tls-ca: /etc/epochstore/tls/ca.pem
    grant:
      - operator admin
---
apiVersion: v1
kind: Service
metadata:
  name: epochstore
spec:
  # Clients connect to the owner of each container, so every pod needs its own name.
  clusterIP: None
  # A node is admitted, and so becomes ready, only after another node has reached it.
  publishNotReadyAddresses: true
  selector:
    app: epochstore
  ports:
    - {name: grpc, port: 7400}
    - {name: https, port: 7480}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: epochstore
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      app: epochstore
---
# A StatefulSet provides the names. Nodes have no volumes to keep.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: epochstore
spec:
  serviceName: epochstore
  replicas: 3
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels:
      app: epochstore
  template:
    metadata:
      labels:
        app: epochstore
    spec:
      serviceAccountName: epochstore
      enableServiceLinks: false
      # On SIGTERM a node hands off its containers for up to 25 s.
      terminationGracePeriodSeconds: 45
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
      topologySpreadConstraints:
        # A preference, so that the pods of a lost zone can be replaced in the others.
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels:
              app: epochstore
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels:
              app: epochstore
      containers:
        - name: node
          image: epochstore:0.3.0
          args:
            - node
            - --config=/etc/epochstore/config/node.yaml
            - --id=$(POD_NAME)
            - --zone=$(POD_ZONE)
            - --zookeeper=zookeeper-1.$(ZOOKEEPER_DOMAIN):2281,zookeeper-2.$(ZOOKEEPER_DOMAIN):2281,zookeeper-3.$(ZOOKEEPER_DOMAIN):2281
            - --advertise=$(POD_NAME).epochstore.$(POD_NAMESPACE).svc:7400
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: POD_NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            # Kubernetes 1.35 copies this label from the machine to the pod. Without it, the node has no zone.
            - name: POD_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - name: ZOOKEEPER_DOMAIN
              value: zookeeper.$(POD_NAMESPACE).svc
          envFrom:
            - secretRef: {name: epochstore-aws, optional: true}
          ports:
            - {name: grpc, containerPort: 7400}
            - {name: https, containerPort: 7480}
          startupProbe:
            httpGet: {path: /livez, port: https, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 60
          livenessProbe:
            httpGet: {path: /livez, port: https, scheme: HTTPS}
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
          # No CPU limit: a throttled node looks paused and loses its containers.
          resources:
            requests: {cpu: "2", memory: 3Gi}
            limits: {memory: 3Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/epochstore/config}
            - {name: tls, mountPath: /etc/epochstore/tls}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: config
          configMap: {name: epochstore}
        - name: tls
          secret: {secretName: epochstore-tls, defaultMode: 0440}
        - name: tmp
          emptyDir: {}
