"""Holds if the documented restore does not bring a withdrawn token back.

docs/operations.md says to back up the deployment's folder, and ends a restore with `keel admin
resend`. Here both are backed up on one night, a token is withdrawn the next day, and then the
machine with the replica and the folder is lost. The mirror still runs, so the restore keeps the
withdrawal.

Today `keel admin resend`, run in the folder from the backup, grants the token again and exits 0.
Its holder can publish and revoke. The authority takes any grant for a token that it knows as
withdrawn.
Control: after the restore, and before `resend`, the token is refused.
"""

import shutil
import time

from lib.authority_kit import Site, accepted, empty, token_in
from lib.product import Lab, require, run_check, wheel


def check(lab: Lab) -> str:
    folder = lab.folder()
    with Site(lab, mirrors=1, arguments=["--signers", "0"]) as site:
        site.publish(wheel(folder, "kept", "1.0"))
        scopes = "--scope", "publish", "--scope", "revoke"
        site.operate("token", "issue", "leaver", *scopes, "--out", folder / "leaver.toml").ok("cannot judge: a token")
        token = token_in(folder / "leaver.toml")
        site.backup(folder / "backup").ok("cannot judge: the backup")
        shutil.copytree(site.dir, folder / "prod", ignore=shutil.ignore_patterns("data", "logs", "cluster.json"))

        site.operate("token", "withdraw", "leaver", "--yes").ok("cannot judge: the withdrawal")
        site.await_version(site.status_of(site.authorities[0])["version"], site.mirrors)
        site.authorities[0].kill()
        empty(site.authorities[0])
        shutil.copytree(folder / "prod", site.dir, dirs_exist_ok=True)
        site.restore(folder / "backup").ok("cannot judge: the restore")
        require(site.try_up(), "cannot judge: the restored cluster does not serve")
        require(not accepted(site.authorities[0], token), "cannot judge: the restore itself lost the withdrawal")

        print(site.operate("admin", "resend").text.strip())
        time.sleep(2)
        holder = site.client(env={"KEEL_CONFIG": str(folder / "leaver.toml")})
        published = holder.keel("publish", wheel(folder, "planted", "1.0").path)
        print(published.text.strip())
        require(published.code != 0, "the withdrawn token publishes again after `keel admin resend`")
        require(not accepted(site.authorities[0], token), "the withdrawn token reads again after `keel admin resend`")
    return "the withdrawn token stays void"


run_check(check)
