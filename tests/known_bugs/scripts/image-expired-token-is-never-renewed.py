"""Intake should get a new token from an upstream registry once the old one's `expires_in` has passed.

The registry token specification gives each token a lifetime. ECR Public answers an expired one with 400 and no
challenge (aws/containers-roadmap, issue 2835), where other registries say 401.

Trigger: a repository of such an upstream is pulled once, and again after the token's lifetime. From then on no new
image of it arrives, and a known tag silently stays on its old image, until intake restarts.
Cause: `ImageRegistry._logged_in` (intake/image_registry.py) drops a token only on a 401, and never reads `expires_in`.
"""

import json
import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from outside_kit import Registry, error, pull, site
from product import require, run_check

LIFE = 60  # the shortest that the specification lets a server state


class Expiring(Registry):
    ends = {}

    def answer(self, method, path, headers):
        if path == "/token/":
            self.ends[token := os.urandom(8).hex()] = time.monotonic() + LIFE
            return 200, {}, json.dumps({"token": token, "expires_in": LIFE}).encode()
        token = headers.get("Authorization", "").removeprefix("Bearer ")
        if time.monotonic() < self.ends.get(token, 0):
            return super().answer(method, path, headers)
        if token and "/control/" not in path:
            return error(400, "DENIED", "the token is too old")
        challenge = f'Bearer realm="{self.url}/token/",service="registry"'
        return error(401, "DENIED", "no valid token", {"WWW-Authenticate": challenge})


def check(lab):
    registry, names = Expiring(lab), ("control/app", "vendor/app")
    with site(lab, registry) as (_, machine):
        for name in names:
            require(
                registry.add(name, "v1") == pull(machine, name, "v1"),
                "cannot judge: a first pull failed",
            )
        time.sleep(LIFE + 1)
        control, wanted = (registry.add(name, "v2") for name in names)
        require(
            pull(machine, names[0], "v2") == control,
            "cannot judge: no new token after a 401 either",
        )
        moved = registry.add(names[1], "v1")
        print("the moved tag gives the new image:", pull(machine, names[1], "v1") == moved)
        got = pull(machine, names[1], "v2")
    refused = sum(it[2] == 400 for it in registry.requests)
    require(
        got == wanted, f"intake sent an expired token {refused} times, and the pull failed: {got}"
    )
    return "a new token was fetched"


run_check(check)
