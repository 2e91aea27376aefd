# image-docker-falls-back-upstream

A runtime that has keel as a mirror goes to the registry itself after keel's refusal. That request never passes keel, so keel's answer is all that could prevent it.

We gave Podman 5.8 a stand-in mirror and a real registry, and pulled once by tag and once by digest for each answer.

| The mirror's answer | The image came from upstream |
|---|---|
| 400, 401, 403, 404, 410, 451, 500, 503 | 16 of 16 |
| 200, with another manifest whose blobs are refused | 0 of 2 |

We had expected the pull by digest to fall back in the last row too. Docker was not run. In its source, `continueOnError` goes on after every registry error of a mirror, and after nearly every other error but an unsupported media type.

So only a false answer works, and we rejected it. `crane digest`, `skopeo inspect` and whatever pins tags would take it for the tag's image, and it breaks the promise that keel serves only what the catalog lists.
Nor would it close the gap: a mirror that is down gives no answer, and the runtime falls back then too.

No answer of a mirror can keep the promise. It takes a firewall, or a runtime that accepts keel as the only source, as Podman and containerd do.
