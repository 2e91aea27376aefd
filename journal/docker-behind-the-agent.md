# Leaving Docker nothing to fall back to

## The problem

Docker takes keel only as a mirror, and goes to the registry after a refusal. With Podman standing in, 16 of 16 pulls came from upstream after a mirror's 400, 401, 403, 404, 410, 451, 500 or 503.
Only a false manifest kept it from that, and a mirror that is down gives no answer at all. We had concluded that it takes a firewall. But the daemon sends the fallback through its proxy too.

## The options

| Option | |
|---|---|
| The proxy answers as Docker Hub | In its source, Docker reads no `certs.d` for Docker Hub, and the system's CAs only at its start. The agent's CA can sign for any host and ends with the agent, so it belongs in neither |
| `insecure-registries` | If the proxy's setting is ever lost, pulls go unverified to the real host |
| Docker Hub's own name as the mirror | The fallback then fails on the certificate, and Docker shows only the last error |
| **A mirror under `.invalid`, and a refused tunnel to Docker Hub** | Chosen. The refusal repeats the mirror's last reason, so the user reads why. Other upstreams take `certs.d` |

Only the last was built. A login in the proxy's URL tells the agent that the daemon is asking, since it cannot look into a process of root's.

A host that is no upstream is passed on, as Podman reaches it directly. If the upstreams are not known, it is refused.

## A wrong guess

In the tests, pulls failed with "connection refused" after a container had run, and we searched for a crash of the agent. In a user namespace, a thread of the daemon cannot return from a container's network. The tests pull first.
