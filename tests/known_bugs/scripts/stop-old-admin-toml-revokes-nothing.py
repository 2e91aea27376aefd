"""Holds if `keel revoke` and `keel hold` stop an upstream's package from a machine whose configuration is older than that upstream.

Right: a version that upstream has and nobody here has asked for yet is stopped. Exit 5 means that it is proved not to be
listed, and "if its ecosystem has an upstream, it is stopped by name" even then (docs/incidents.md). Promises: CMD-7, CMD-10, IN-4.
Trigger: plain use. `keel up --upstream` adds the upstream after a responder has got their copy of admin.toml.
Installs with a client.toml of the same age learn of the upstream, and get the package.
Cause: client/writer/stopping.py, `_save`, sets `even_unknown` and asks intake only for the ecosystems in the file's `upstreams`.
Control: the same commands with the current admin.toml.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import verdict
from intake2_kit import marked_wheel, public_index
from intake_kit import fetch_code
from product import REASON, REVOKED, Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public, faults = public_index(lab), []
    with Cluster(lab, mirrors=1) as cluster:
        earlier = shutil.copy(cluster.dir / "admin.toml", cluster.dir / "earlier.toml")
        cluster.arguments += ["--upstream", f"pypi={public.url}/simple"]
        cluster.up()
        for age, config in (("current", cluster.dir / "admin.toml"), ("earlier", earlier)):
            for verb in ("revoke", "hold"):
                public.add(bad := marked_wheel(lab, f"{age}-{verb}", "1.0", "malware"))
                result = cluster.admin.keel(
                    verb, bad.purl, "--reason", REASON, "--yes", env={"KEEL_CONFIG": str(config)}
                )
                code = fetch_code(cluster, bad)
                print(age, verb, result.code, result.text.strip())
                if code != REVOKED:
                    require(
                        age == "earlier",
                        f"cannot judge: after the control's {verb}, a fetch exits {code}",
                    )
                    faults.append(
                        f"`keel {verb}` exits {result.code}, and a fetch then exits {code}"
                    )
    return verdict(faults, 2, "stops with an earlier admin.toml stop nothing")


run_check(check)
