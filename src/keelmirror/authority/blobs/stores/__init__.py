"""Origin bytes in S3-compatible object stores.

Replicas' disks take a publish first. The leader then copies it to every store, and each replica
gives up its copy of a file once stores in two regions have it. Attachments stay on the disks too.
A store loses nothing but what is revoked, so no replica with an old catalog can do harm there.
"""
