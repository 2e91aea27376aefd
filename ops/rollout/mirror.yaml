# Mirrors that join one region by themselves. Needs the Secret keel-join (region.join).
# Clients and the other nodes must be able to reach the pods' own addresses.
apiVersion: apps/v1
kind: Deployment
metadata: { name: keel-mirror }
spec:
  replicas: 3
  selector:
    matchLabels: { app: keel-mirror }
  template:
    metadata:
      labels: { app: keel-mirror }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10000
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: mirror
          image: registry.example.com/keel-server:0.6.0
          args:
            - mirror
            - --join=/join/region.join
            - --data=/data/mirror
            - --listen=$(POD_IP):7443
            - --workers=4
            - --cache-bytes=100000000000
          env:
            - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
            - { name: TMPDIR, value: /data }
          ports:
            - { containerPort: 7443, protocol: TCP }
            - { containerPort: 7443, protocol: UDP }
          readinessProbe:
            httpGet: { path: /healthz, port: 7443, scheme: HTTPS }
          resources:
            requests: { cpu: "4", memory: 8Gi, ephemeral-storage: 120Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: join, mountPath: /join }
            - { name: data, mountPath: /data }
      volumes:
        - { name: join, secret: { secretName: keel-join } }
        - { name: data, emptyDir: {} }
