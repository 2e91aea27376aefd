"""Open bugs of commands that meet an outage."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.cluster import eventually, running_cluster
from tests.support.known_bugs import expect_fixed
from tests.support.nodes import Js
from tests.support.paths import MAX_AGE, Trial

SCRIPT = "{}/bin/npm install; touch installed; until [ -e go ]; do sleep 0.2; done"


@pytest.mark.known_bug("run-late-outage-takes-out-earlier-install")
def test_an_install_that_ended_before_an_outage_stays(tmp_path):
    with running_cluster(
        tmp_path / "own", mirrors=1, workers=1, signers=1, max_age=MAX_AGE
    ) as cluster:
        js = Js(trial := Trial(cluster, tmp_path / "trial", "npm"), "npm")
        with trial.stack, ThreadPoolExecutor() as threads:
            js.publish()
            js.manifest({js.name: "1.0.0"})
            running = threads.submit(trial.run, "sh", "-ec", SCRIPT.format(trial.folder), code=None)
            try:
                eventually((trial.project / "installed").exists, 200)
                trial.go_stale()
            finally:
                (trial.project / "go").touch()
            result = running.result()
            expect_fixed(js.versions() and not result.returncode, result.output)
