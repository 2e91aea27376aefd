"""A large revocation that loses its leader leaves nothing half revoked (STOP-8), and a revoked version takes no new file (STOP-1).

One `keel revoke` names 12,000 versions. Once its first part is saved, the command and the replica are killed, as by a
power cut of their machine, and the replica is started again. It finishes the part that was begun: `keel fetch` of such
a version exits 3, "revoked". A rebuilt wheel of that version, with another tag, is then published.
Right: the publish is rejected. Today it exits 0, and the new file of the revoked version is delivered.
Cause: `deferral.interrupted` makes only `Restate` steps, which mark the files of the tombstones that were saved. The
versions' own leaves, which `Deferral._revoke` would have written later, are never written.
Control: after an undisturbed revocation of 5,000 versions, the same publish is rejected.
"""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import run
from authority_kit import Site
from product import require, wait_for, wheel

CONTROL, TARGETS = 5000, 12000
REASON = "Built on a runner that was compromised, see the incident's page for the details. " * 2


def rebuilt(lab, package):
    """Other bytes of the same version, under another file name."""
    made = wheel(lab.folder(), package.name, package.version, padding=16).path
    return made.rename(made.with_name(made.name.replace("-py3-", "-1-py3-")))


def check(lab):
    with Site(lab, mirrors=1, max_age=30, arguments=["--signers", 0]) as site:
        replica, folder = site.authorities[0], lab.folder()
        packages = [wheel(folder, f"p{number}", "1.0") for number in range(CONTROL + TARGETS)]
        site.try_publish(folder).ok("cannot judge: the publish")

        def listed(some):
            (path := lab.folder() / "list").write_text("\n".join(it.purl for it in some))
            return path

        def revoking(some):
            words = lab.keel, "revoke", "--from", listed(some), "--yes", "--reason", REASON
            return subprocess.Popen(words, env=site.admin.env, stdout=subprocess.DEVNULL)

        before, command = site.status_of(replica)["version"], revoking(packages[CONTROL:])
        wait_for(
            lambda: site.status_of(replica).get("version", 0) > before,
            60,
            "cannot judge: nothing was saved",
            every=0.002,
        )
        command.kill()
        replica.kill()
        replica.start()
        replica.wait_healthy()
        time.sleep(10)
        said = site.client().keel(
            "fetch",
            "--from",
            listed(packages[CONTROL : CONTROL + 300]),
            "--to",
            lab.folder(),
            "--json",
        )
        revoked = {
            it["package"] for it in said.json.get("refusals", []) if it["state"] == "revoked"
        }
        victims = [it for it in packages if it.purl in revoked][:10]
        require(victims, "cannot judge: nothing was revoked")
        taken = [it for it in victims if site.try_publish(rebuilt(lab, it)).code == 0]

        require(
            revoking(packages[:CONTROL]).wait(90) == 0, "cannot judge: an undisturbed revocation"
        )
        refused = site.try_publish(rebuilt(lab, packages[0]))
        require(
            refused.code == 1 and "was revoked" in refused.text,
            "cannot judge: the control's version took a new file",
        )
        if not taken:
            return f"none of {len(victims)} revoked versions took a new file"
        target = f"{taken[0].purl}?file_name={rebuilt(lab, taken[0]).name}"
        code = site.client().keel("fetch", target, "--to", lab.folder()).code
    require(
        False,
        f"{len(taken)} of {len(victims)} versions that keel fetch calls revoked took a new file; its fetch exits {code}",
    )
    return None


run(check)
