"""Holds if `keel import` of a registry has nothing to do with the cluster's upstreams.

Right: the import "needs `admin.toml` and no intake node", and the public index never hears of the private names.
Promises: IN-5, IN-11.
Trigger: plain use, `keel import pypi=URL` on a cluster that has an upstream. Every name is first asked of the public index.
While that index is down, the import fails.
Cause: cli/importing.py empties `config.upstreams` to prevent this, but client/upstream.py, `Upstream.bring`, learns the
upstreams from the catalog, and intake/importing.py calls `lookup([project])` without `from_upstream=False`.
Control: the same import into a cluster without an upstream.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import verdict
from intake2_kit import marked_wheel, public_index
from intake_kit import Upstream
from product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    public = public_index(lab)
    ours = [marked_wheel(lab, it, "1.0", "team") for it in ("acme-lib", "acme-secret")]
    old, other = Upstream(lab, *ours), Upstream(lab, marked_wheel(lab, "acme-other", "1.0", "team"))
    for arguments in ([], ["--upstream", f"pypi={public.url}/simple"]):
        with Cluster(lab, mirrors=1, max_age=30, arguments=arguments) as cluster:
            faults = []
            cluster.admin.keel("import", f"pypi={old.url}/simple").ok("cannot judge: the import")
            if heard := sorted({path for _, path in public.asked if "acme" in path}):
                faults.append(f"the public index is asked for {' and '.join(heard)}")
            public.outage = 503, {}, b""
            result = cluster.admin.keel("import", f"pypi={other.url}/simple", "--timeout", 10)
            public.outage = None
            print(result.text.strip())
            faults += [f"while the public index is down, an import exits {result.code}"] * (
                result.code != 0
            )
            require(arguments or not faults, f"cannot judge: without an upstream, {faults}")
    return verdict(faults, 3, "things go wrong in an import beside an upstream")


run_check(check)
