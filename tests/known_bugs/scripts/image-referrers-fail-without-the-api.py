"""Where an upstream has no referrers API, keel should answer 404, so that clients look for the fallback tag.

The OCI distribution specification asks such a registry for 404, but real ones differ: Artifactory says 406
(google/go-containerregistry, pull request 2026), and Harbor 2.7 says 401 with no challenge (goharbor/harbor, issue
18305). go-containerregistry, on which cosign and crane are built, falls back after a 406, and not after a 5xx.

Trigger: asking for an image's signatures or attestations through keel, with an upstream that says 406.
Cause: `ImageAdmitter.answer` (intake/images.py) takes only 404 and 410 for "has no such list".
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from outside_kit import Registry, ask, error, pull, said, site
from product import require, run_check


class Old(Registry):
    def answer(self, method, path, headers):
        if "/vendor/app/referrers/" in path:
            return error(406, "UNSUPPORTED", "not acceptable")
        return super().answer(method, path, headers)


def check(lab):
    registry = Old(lab)
    with site(lab, registry) as (_, machine):

        def referrers(name):
            image = registry.add(name, "v1")
            require(pull(machine, name, "v1") == image, "cannot judge: a pull failed")
            return ask(machine, f"{name}/referrers/{image}")

        require(
            referrers("vendor/control")[0] == 404, "cannot judge: upstream's 404 is not passed on"
        )
        status, body = referrers("vendor/app")
    require(status in (404, 406), f"clients cannot fall back to the tag: {said(status, body)}")
    return f"HTTP {status}"


run_check(check)
