"""Holds if `keel admin resume` finishes an interrupted withdrawal of the admin or the client token.

docs/operations.md: "`keel admin resume` finishes an interrupted change". The authority is away
for a moment, so `keel token withdraw admin` says "the change is kept: `keel admin resume` ends
it".

Today `resume` then prints "The change is saved.", exits 0 and writes a new token into
admin.toml, but the old token keeps all its rights: it can still publish and revoke. The same
goes for `client`.
Control: a token that was issued by name is void after the same steps.
"""

import shutil
import time

from lib.authority_kit import Site, accepted, token_in
from lib.product import Lab, require, run_check, wheel


def check(lab: Lab) -> str:
    folder, alive = lab.folder(), []
    with Site(lab, mirrors=1, arguments=["--signers", "0"]) as site:
        site.operate("token", "issue", "ci", "--scope", "publish", "--out", folder / "ci.toml").ok("cannot judge: a token")
        for name in ("admin", "client"):
            shutil.copy(site.dir / f"{name}.toml", folder)
        for name in ("ci", "admin", "client"):
            old = token_in(folder / f"{name}.toml")
            require(accepted(site.authorities[0], old), f"cannot judge: the token {name} does not work")
            site.authorities[0].kill()
            interrupted = site.operate("token", "withdraw", name, "--yes", "--timeout", 2)
            site.authorities[0].start()
            site.authorities[0].wait_healthy()
            require(interrupted.code != 0, "cannot judge: the withdrawal needed no authority")
            resumed = site.operate("admin", "resume")
            print(f"{name}: {interrupted.text.strip().splitlines()[-1]}\n  -> exit {resumed.code}: {resumed.text.strip()}")
            time.sleep(2)
            promised = "resume" in interrupted.text and resumed.code == 0
            if promised and accepted(site.authorities[0], old):
                alive.append(name)
            require("ci" not in alive, "cannot judge: not even a named token was withdrawn")
        leaked = site.client(env={"KEEL_CONFIG": str(folder / "admin.toml")})
        print("a publish with the old admin.toml:", leaked.keel("publish", wheel(folder, "planted", "1.0").path).text.strip())
    figure = f"{len(alive)} of 2 tokens still work after `keel admin resume` called their withdrawal saved {alive}"
    require(not alive, figure)
    return figure


run_check(check)
