# A job that reads with its service account's identity, and shares downloads with its host.
apiVersion: batch/v1
kind: Job
metadata: { name: keel-example, namespace: ci }
spec:
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      securityContext: { runAsUser: 20000, supplementalGroups: [10001] }
      containers:
        - name: build
          image: registry.example.com/keel-jobs:0.6.0
          command: [keel, fetch, "pkg:npm/express@5.1.0", --to, /tmp/out] # or your build
          env:
            - { name: KEEL_IDENTITY_FILE, value: /run/keel/token }
            - { name: KEEL_SHARED_CACHE, value: /var/cache/keel }
          securityContext: { readOnlyRootFilesystem: true, allowPrivilegeEscalation: false }
          volumeMounts:
            - { name: identity, mountPath: /run/keel }
            - { name: cache, mountPath: /var/cache/keel }
            - { name: tmp, mountPath: /tmp }
      volumes:
        - name: identity
          projected:
            sources:
              - serviceAccountToken: { path: token, audience: "https://keel.example.com/read" }
        - { name: cache, hostPath: { path: /var/cache/keel, type: DirectoryOrCreate } }
        - { name: tmp, emptyDir: {} }
