"""New rules for signing in end all tokens, also when they arrive by a merge (ACC-5, REC-13).

After the last backup, signing in is turned off. The data and the operator's folder are both restored from backups,
while the one mirror that knows is down, and `keel admin resend` exits 0. A job signs in under the revived rule.
The mirror returns, and signing in is off again. Today that job's token goes on publishing until it expires.
Cause: `merge._take` stores the setting, without the sign-out that a `Set` of it brings.
Control: a new sign-in is refused after the merge, and the first `sign-in --off` had ended the job's earlier token.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from access_kit import Provider, set_rules
from auth2_kit import Parted, run
from product import require, wheel


def check(lab):
    provider = Provider(lab)
    with Parted(lab) as site:

        def signed_in():
            provider.sign_in_job(job := site.client(site.near)).ok("cannot judge: keel login")
            return job

        def publish(job, version):
            return job.keel("publish", wheel(lab.folder(), "colors", version).path, "--timeout", 10)

        set_rules(site, provider.job_rule)
        publish(earlier := signed_in(), "1.0").ok("cannot judge: the first publish")
        site.back_up()
        record = (site.dir / "deployment.json").read_bytes()
        site.operate("admin", "sign-in", "--off").ok("cannot judge: sign-in --off")
        require(publish(earlier, "2.0").code, "cannot judge: the control")
        site.lose_and_restore()
        (site.dir / "deployment.json").write_bytes(record)
        site.operate("admin", "resend").ok("cannot judge: keel admin resend")
        job = signed_in()
        site.late_returns()
        require(provider.sign_in_job(site.client()).code, "cannot judge: the rules were not merged")
        time.sleep(2)
        code = publish(job, "3.0").code
    figure = f"after a merge has turned signing in off, a signed-in job's publish exits {code}"
    require(code, figure)
    return figure


run(check)
