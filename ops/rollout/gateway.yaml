# Needs the Secrets keel-gateway (gateway.toml) and keel-gateway-tls (tls.crt and tls.key).
apiVersion: apps/v1
kind: Deployment
metadata: { name: keel-gateway }
spec:
  replicas: 2
  selector:
    matchLabels: { app: keel-gateway }
  template:
    metadata:
      labels: { app: keel-gateway }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10000
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: gateway
          image: registry.example.com/keel-server:0.6.0
          args:
            - gateway
            - --listen=0.0.0.0:8443
            - --certificate=/tls/tls.crt
            - --key=/tls/tls.key
            - --workers=4
          env:
            - { name: KEEL_CONFIG, value: /config/gateway.toml }
            - { name: KEEL_HOME, value: /cache/home }
            - { name: TMPDIR, value: /cache }
          readinessProbe:
            httpGet: { path: /healthz, port: 8443, scheme: HTTPS }
          lifecycle:
            preStop:
              exec: { command: [sleep, "5"] } # until the Service sends it no more callers
          resources:
            requests: { cpu: "4", memory: 2Gi, ephemeral-storage: 25Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /config }
            - { name: tls, mountPath: /tls }
            - { name: cache, mountPath: /cache }
      volumes:
        - { name: config, secret: { secretName: keel-gateway } }
        - { name: tls, secret: { secretName: keel-gateway-tls } }
        - { name: cache, emptyDir: {} }
---
apiVersion: v1
kind: Service
metadata: { name: keel-gateway } # add your cloud's annotation for an internal address
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local # so that `keel who` has the callers' addresses
  sessionAffinity: ClientIP # all the requests of an image's push must reach one pod
  selector: { app: keel-gateway }
  ports:
    - { port: 443, targetPort: 8443 }
