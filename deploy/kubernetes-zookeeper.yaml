# A ZooKeeper ensemble of three servers, one in each zone. docs/deployment.md lists its secret.
apiVersion: v1
kind: Service
metadata:
  name: zookeeper
spec:
  clusterIP: None
  # The servers must find each other before they have a quorum.
  publishNotReadyAddresses: true
  selector:
    app: epochstore-zookeeper
  ports:
    - {name: client, port: 2281}
    - {name: quorum, port: 2888}
    - {name: election, port: 3888}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: epochstore-zookeeper
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      app: epochstore-zookeeper
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: zookeeper
spec:
  serviceName: zookeeper
  replicas: 3
  # Server ids start at 1.
  ordinals: {start: 1}
  podManagementPolicy: Parallel
  # The probes show only an open port, so a rolling update waits for the server to rejoin.
  minReadySeconds: 30
  selector:
    matchLabels:
      app: epochstore-zookeeper
  template:
    metadata:
      labels:
        app: epochstore-zookeeper
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
      # Two servers in one zone would lose the quorum with it.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector:
                matchLabels:
                  app: epochstore-zookeeper
      containers:
        - name: zookeeper
          image: epochstore:0.3.0
          args:
            - zookeeper
            - --data-directory=/var/lib/zookeeper/data
            - --bind=0.0.0.0
            - --port=2281
            - --server-id=$(POD_INDEX)
            - --ensemble=zookeeper-1.$(DOMAIN):2888:3888,zookeeper-2.$(DOMAIN):2888:3888,zookeeper-3.$(DOMAIN):2888:3888
            - --tls-identity=/etc/epochstore/tls/zookeeper.pem
            - --tls-ca=/etc/epochstore/tls/ca.pem
          env:
            - name: POD_INDEX
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
            - name: POD_NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            - name: DOMAIN
              value: zookeeper.$(POD_NAMESPACE).svc
          ports:
            - {name: client, containerPort: 2281}
            - {name: quorum, containerPort: 2888}
            - {name: election, containerPort: 3888}
          readinessProbe:
            tcpSocket: {port: client}
          resources:
            requests: {cpu: 500m, memory: 1Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/zookeeper}
            - {name: tls, mountPath: /etc/epochstore/tls}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: tls
          secret: {secretName: zookeeper-tls, defaultMode: 0440}
        - name: tmp
          emptyDir: {}
  # Keep these volumes: their data exposes an outdated store.
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
