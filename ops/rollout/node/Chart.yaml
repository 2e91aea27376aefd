apiVersion: v2
name: keel-node
description: One node of a topology, of any role. The release has the node's name.
version: 0.6.0
