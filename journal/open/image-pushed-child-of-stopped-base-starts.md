# image-pushed-child-of-stopped-base-starts

A pushed image has its own verdict, so that a fix can be built on a stopped base and pushed. That also frees each child that was pushed before the stop, which has the base's files and no fix.
The manual had promised that those stop. It now describes what happens, which is no fix.

A revoked entry keeps no date, so a machine cannot tell a child from before the stop from a later one. One way is for the authority to stop the base's listed children when it stops the base. No fix was tried.
