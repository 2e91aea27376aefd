"""`keel token issue --prefix 'npm/@acme/*'` should give a token for that scope, or be refused (ACC-2, STOP-12).

`--reserve` and the rules for signing in read that spelling as a pattern. Here it is accepted with a literal `*`, so the team learns
only in an incident that its token can revoke nothing.
Cause: `normal_prefix` (cli/token.py) does not take off the `*`, and `Npm.normalize` allows one in a name.
Control: a token for `npm/@acme/` revokes.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from product import REASON, Cluster, require, run_check, tarball


def check(lab):
    with Cluster(lab, mirrors=1) as cluster:

        def revoking(name, prefix):
            cluster.publish(package := tarball(lab.folder(), f"@acme/{name}", "1.0.0"))
            options = (
                "--scope",
                "revoke",
                "--prefix",
                prefix,
                "--out",
                (file := lab.folder() / "token.toml"),
                "--dir",
                cluster.dir,
            )
            if (issued := cluster.admin.keel("token", "issue", name, *options)).code == 2:
                return None
            print(issued.ok("cannot judge: keel token issue").text)
            return cluster.client(env={"KEEL_CONFIG": str(file)}).keel(
                "revoke", package.purl, "--reason", REASON, "--yes"
            )

        require(
            (control := revoking("control", "npm/@acme/")) and control.code == 0,
            "cannot judge: the control",
        )
        if result := revoking("web", "npm/@acme/*"):
            result.ok("a token that was issued for npm/@acme/* cannot revoke @acme/web")
    return "the prefix works or is refused"


run_check(check, setup=not Path(".venv/bin/keel").exists())
