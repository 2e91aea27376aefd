"""`keel who` should list a download under the KEEL_MACHINE of the command that made it.

Trigger: two jobs with different KEEL_MACHINE use one KEEL_HOME in turn, under `keel run`. The second one's download is
listed under the first one's name.
Cause: `client/endpoints.py` reads the variable in the agent, which keeps the environment of whoever started it.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from product import Cluster, require, run_check, wait_for, wheel


def check(lab):
    with Cluster(lab, mirrors=1) as cluster:

        def listed(name, earlier):
            cluster.publish(package := wheel(lab.folder(), name, "1.0"))
            client, uv = cluster.client(), lab.checkout / ".venv/bin/uv"
            if earlier:
                client.run("true", env={"KEEL_MACHINE": "job-one"}).ok(
                    "cannot judge: the first job"
                )
            client.run(
                uv, "pip", "install", name, venv=lab.venv(False), env={"KEEL_MACHINE": "job-two"}
            ).ok("cannot judge")

            def who():
                text = cluster.admin.keel("who", package.purl).out
                return "job-" in text and text

            return wait_for(who, 20, "cannot judge: keel who lists nobody")

        require(
            "job-two" in listed("control", False),
            "cannot judge: a first job is not listed by its name",
        )
        print(text := listed("lib", True))
    require("job-two" in text, "keel who lists job-two's download under the name job-one")
    return "listed by its own name"


run_check(check)
