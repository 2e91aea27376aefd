"""Holds unless keel check calls a never fetched tarball clean, which is revoked by digest and below
the minimum age, or locked by Yarn 4. Control: an old one in npm's lockfile exits 3.
"""

import hashlib
import json

from lib.ecosystems_kit import write
from lib.intake_kit import Upstream, now
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    upstream, codes = Upstream(lab), {}
    with Cluster(lab, mirrors=1, arguments=[*upstream.options(), "--min-age", 86400]) as cluster:
        for name in "control", "young", "berry":
            dist = upstream.add_npm(name, "1.0.0", **{"time": now()} if name == "young" else {})["dist"]
            cluster.revoke("sha256:" + hashlib.sha256(upstream.files[dist["tarball"].removeprefix(upstream.url)]).hexdigest())
            package = {"version": "1.0.0", "resolved": dist["tarball"], "integrity": dist["integrity"]}
            file, text = {
                "bun": (
                    "bun.lock",
                    json.dumps({"lockfileVersion": 1, "packages": {name: [f"{name}@1.0.0", "", {}, dist["integrity"]]}}),
                ),
                "yarn": (
                    "yarn.lock",
                    f'# yarn lockfile v1\n\n{name}@1.0.0:\n  version "1.0.0"\n'
                    f'  resolved "{dist["tarball"]}"\n  integrity {dist["integrity"]}\n',
                ),
                "berry": (
                    "yarn.lock",
                    f'__metadata:\n  version: 8\n  cacheKey: 10c0\n\n"{name}@npm:1.0.0":\n  version: 1.0.0\n'
                    f'  resolution: "{name}@npm:1.0.0"\n'
                    f"  checksum: 10c0/{'a' * 128}\n  languageName: node\n  linkType: hard\n",
                ),
            }.get(name, ("package-lock.json", json.dumps({"lockfileVersion": 3, "packages": {f"node_modules/{name}": package}})))
            codes[name] = cluster.client().keel("check", write(lab.folder() / file, text)).code
    require(codes["control"] == 3 and set(codes.values()) <= {1, 3}, figure := f"exit codes: {codes}")
    return figure


run_check(check, setup=False)
