# Draining hosts takes down at most one node of each role at a time.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: keel-authority }
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: keel, role: authority }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: keel-signer }
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: keel, role: signer }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: keel-intake }
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: keel, role: intake }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: keel-mirror }
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: keel, role: mirror }
