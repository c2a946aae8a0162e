# Six nodes in the current namespace. docs/deployment.md has the steps.
apiVersion: v1
kind: Service
metadata:
  name: churnlog
spec:
  clusterIP: None
  # A node is ready only after it has reached the others through these addresses.
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: churnlog
  ports:
    - { name: kafka, port: 9092 }
    - { name: peer, port: 9093 }
    - { name: admin, port: 9094 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: churnlog
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      app.kubernetes.io/name: churnlog
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: churnlog
spec:
  serviceName: churnlog
  replicas: 6
  # No pod is ready without a quorum, so none may wait for another before it starts.
  podManagementPolicy: Parallel
  # A rolling update would ignore the disruption budget.
  updateStrategy:
    type: OnDelete
  selector:
    matchLabels:
      app.kubernetes.io/name: churnlog
  template:
    metadata:
      labels:
        app.kubernetes.io/name: churnlog
    spec:
      automountServiceAccountToken: false
      # Service links would define variables that start with CHURNLOG_.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      # Two nodes on one machine could hold two replicas of a group.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  app.kubernetes.io/name: churnlog
      containers:
        - name: churnlog
          image: churnlog
          args:
            - serve
            - --data-dir=/var/lib/churnlog
            - --runtime-dir=/run/churnlog
            - --join=churnlog.$(POD_NAMESPACE).svc:9093
            - --kafka-advertise=$(POD_NAME).churnlog.$(POD_NAMESPACE).svc:9092
            - --peer-advertise=$(POD_NAME).churnlog.$(POD_NAMESPACE).svc:9093
            - --admin-advertise=$(POD_NAME).churnlog.$(POD_NAMESPACE).svc:9094
          env:
            - name: POD_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: POD_NAMESPACE
              valueFrom: { fieldRef: { fieldPath: metadata.namespace } }
            # Empty unless the cluster copies its nodes' topology labels to pods.
            - name: CHURNLOG_ZONE
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } }
            - name: CHURNLOG_SECRET_FILE
              value: /etc/churnlog/secret
          ports:
            - { name: kafka, containerPort: 9092 }
            - { name: peer, containerPort: 9093 }
            - { name: admin, containerPort: 9094 }
          # The disruption budget counts ready pods, so a pod is ready only while its voters count toward their quorums.
          readinessProbe:
            httpGet: { path: /readyz/voters, port: admin, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 5
          resources:
            requests: { cpu: "2", memory: 2Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/churnlog }
            - { name: runtime, mountPath: /run/churnlog }
            - { name: secret, mountPath: /etc/churnlog, readOnly: true }
      volumes:
        - name: runtime
          emptyDir: { medium: Memory }
        - name: secret
          secret: { secretName: churnlog, defaultMode: 0440 }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 200Gi }
