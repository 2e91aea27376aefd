{{- $name := .Release.Name }}
{{- $role := .Values.role }}
{{- $size := required "set role to authority, mirror, signer or intake" (index .Values.sizes $role) }}
{{- $signs := has $role (list "authority" "signer") -}}
# A StatefulSet for each node, since its pod must get no other node's Secrets.
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: {{ $name }} }
spec:
  serviceName: {{ $name }}
  replicas: 1
  podManagementPolicy: Parallel # so that a pod that is not ready can be replaced
  selector:
    matchLabels: { app: keel, node: {{ $name }} }
  template:
    metadata:
      labels: { app: keel, node: {{ $name }}, role: {{ $role }} }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      nodeSelector: {{ toJson .Values.nodeSelector }}
      {{- if $signs }}
      # Two on one host would fail together, and share a clock.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: keel, role: {{ $role }} }
            {{- if eq $role "signer" }}
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: keel, role: mirror }
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: keel-mirror }
            {{- end }}
      {{- end }}
      securityContext:
        runAsNonRoot: true
        fsGroup: 10000
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: {{ $role }}
          image: {{ .Values.image }}
          args: [{{ $role }}, --config=/etc/keel/node.toml]
          env:
            - { name: TMPDIR, value: /var/lib/keel }
            - { name: XDG_STATE_HOME, value: /state } # a marker must not return with a volume's copy
          ports:
            - { containerPort: {{ .Values.port }}, protocol: TCP }
            {{- if eq $role "mirror" }}
            - { containerPort: {{ .Values.port }}, protocol: UDP }
            {{- end }}
          readinessProbe:
            httpGet: { path: /healthz, port: {{ .Values.port }}, scheme: HTTPS }
          resources:
            requests: { cpu: {{ quote $size.cpu }}, memory: {{ $size.memory }} }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: files, mountPath: /etc/keel/node.toml, subPath: node.toml }
            - { name: files, mountPath: /etc/keel/tls.pem, subPath: tls.pem }
            {{- if $signs }}
            - { name: keys, mountPath: /etc/keel/keys }
            {{- end }}
            - { name: data, mountPath: /var/lib/keel }
            - { name: state, mountPath: /state }
      volumes:
        - { name: files, secret: { secretName: {{ $name }} } }
        {{- if $signs }}
        - { name: keys, secret: { secretName: {{ $name }}-keys } }
        {{- end }}
        - { name: state, emptyDir: {} }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOncePod]
        {{- with .Values.storageClass }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: { storage: {{ $size.storage }} }
---
apiVersion: v1
kind: Service
metadata: { name: {{ $name }} }
spec:
  type: {{ .Values.service }}
  {{- if eq .Values.service "LoadBalancer" }}
  externalTrafficPolicy: Local # so that `keel who` has the callers' addresses
  {{- end }}
  publishNotReadyAddresses: true # replicas need each other to become ready
  selector: { app: keel, node: {{ $name }} }
  ports:
    - { name: https, port: {{ .Values.port }}, protocol: TCP }
    {{- if eq $role "mirror" }}
    - { name: search, port: {{ .Values.port }}, protocol: UDP }
    {{- end }}
