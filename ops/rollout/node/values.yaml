role: "" # authority, mirror, signer or intake
image: registry.example.com/keel-server:0.6.0
port: 7443 # that of the node's url
service: ClusterIP # LoadBalancer, if machines outside of Kubernetes must reach it
nodeSelector: {} # such as its region
storageClass: ""
# See the sizing table in docs/performance.md.
sizes:
  authority: { cpu: "4", memory: 16Gi, storage: 1Ti }
  mirror: { cpu: "4", memory: 8Gi, storage: 120Gi }
  intake: { cpu: "4", memory: 8Gi, storage: 100Gi }
  signer: { cpu: "1", memory: 1Gi, storage: 1Gi }
