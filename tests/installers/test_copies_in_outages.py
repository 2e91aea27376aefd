"""What one command copies in an outage, a later one does not run before a verdict."""

from tests.installers.test_not_known import end_outage, lay, trial
from tests.support.nodes import Js

__all__ = ["trial"]


def test_what_is_copied_over_a_package_in_an_outage_waits_for_a_verdict(trial):
    js = Js(trial, "npm")
    js.publish()
    ways = {
        "tar": "tar -C tar -xf t",
        "cp": "cp -r saved/node_modules cp",
        "linked": "cp -a saved/node_modules linked/deps",
    }
    for place in ("saved", "tar", "cp"):
        lay(trial.project / place, js.name)
    (trial.project / "linked").mkdir()
    trial.plain("tar", "-C", "saved", "-cf", "t", ".")
    trial.start_agent()
    trial.go_stale()

    def load(place, code):
        script = f"require('./node_modules/{js.name}')"
        return trial.run("node", "-e", script, cwd=trial.project / place, code=code).stdout

    trial.run("sh", "-c", "; ".join([*ways.values(), "cp -al saved shared"]), code=None)
    (trial.project / "linked/node_modules").symlink_to("deps")
    assert "it ran" in load("saved", 0) and not load("tar", 4)
    trial.keel("agent", "--stop")
    assert "it ran" in load("saved", 0) and not any(load(it, 4) for it in ways)
    end_outage(trial)
    assert all("it ran" in load(it, 0) for it in ways)
