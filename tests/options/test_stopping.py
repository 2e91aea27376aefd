"""The options of `revoke`, `hold` and `release`."""

import hashlib
from itertools import count

import pytest

from tests.options.marker import for_commands
from tests.support.packages import wheel

pytestmark = pytest.mark.xdist_group("options-stopping")

STATES = {"revoke": "revoked", "hold": "held", "release": "allowed"}
_serial = count()


class Project:
    """Three published versions on which `command` has something to do."""

    def __init__(self, cluster, command):
        self.cluster, self.command, name = cluster, command, f"stopped{next(_serial)}"
        self.files = [wheel(cluster.base / "dist", name, version) for version in "123"]
        self.targets = [f"pkg:pypi/{name}@{version}" for version in "123"]
        cluster.publish(*self.files)
        self.before, self.after = "allowed", STATES[command]
        if command == "release":
            cluster.keel("hold", *self.targets, "--reason", "to be released")
            self.before = "held"

    def change(self, *words, reason="why", **options):
        yes = ["--yes"] * (self.command == "revoke")
        return self.cluster.keel(self.command, *words, *yes, "--reason", reason, **options)

    def fetch(self, target):
        return self.cluster.keel("fetch", target, "--to", "out", "--json", code=None).json

    def state(self, target):
        return self.fetch(target).get("error", "allowed")


@for_commands(STATES, "--from")
def test_targets_come_from_files_and_standard_input(shared_cluster, command, tmp_path):
    project = Project(shared_cluster, command)
    (tmp_path / "list").write_text(f"# an advisory\n\n{project.targets[0]}\n")
    project.change("--from", tmp_path / "list", "--from", "-", input=project.targets[1])
    states = list(map(project.state, project.targets))
    assert states == [project.after, project.after, project.before]


@for_commands(STATES, "--reason")
def test_the_reason_is_logged_and_shown_to_those_refused(shared_cluster, command):
    project = Project(shared_cluster, command)
    project.change(target := project.targets[0], reason="see INC-412")
    newest = shared_cluster.keel("log", target, "--json").json["events"][0]
    assert (newest["action"], newest["detail"]) == (command, "see INC-412")
    assert project.fetch(target).get("reason") == (None if command == "release" else "see INC-412")


@for_commands(STATES, "--json")
def test_json_describes_what_changed(shared_cluster, command):
    project = Project(shared_cluster, command)
    target, file = project.targets[0], project.files[0]
    answer = project.change(target, "--json").json
    assert (answer["ok"], answer["changed"], answer["file_count"]) == (True, 1, 1)
    assert answer["version"] == project.fetch(target)["version"]
    described = {
        "package": target,
        "filename": file.name,
        "sha256": hashlib.sha256(file.read_bytes()).hexdigest(),
        "size": file.stat().st_size,
    }
    assert [each.items() >= described.items() for each in answer["files"]] == [True]


@for_commands(STATES, "--wait")
def test_wait_shows_each_region_and_names_the_mirror_that_lags(make_cluster, command):
    project = Project(cluster := make_cluster(regions=2), command)
    shown = project.change(project.targets[0], "--wait").output
    assert "region-0" in shown and "region-1" in shown and "Every mirror has it." in shown
    cluster.kill("mirror-1")
    answer = project.change(project.targets[1], "--wait", "--timeout", "5", "--json").json
    assert [mirror["name"] for mirror in answer["lagging"]] == ["mirror-1"]
    reached = {each["region"]: each["reached"] for each in answer["regions"]}
    assert reached == {"region-0": 1, "region-1": 0}


@pytest.mark.option("revoke --yes", "revoke -y")
def test_without_a_terminal_only_yes_revokes(shared_cluster):
    project = Project(shared_cluster, "revoke")
    for target, words in zip(project.targets, (["--yes"], ["-y"], []), strict=True):
        shared_cluster.keel("revoke", target, "--reason", "why", *words, code=0 if words else 2)
    assert list(map(project.state, project.targets)) == ["revoked", "revoked", "allowed"]


@pytest.mark.option("hold --yes", "hold -y")
def test_hold_takes_the_command_line_of_a_revocation(shared_cluster):
    project = Project(shared_cluster, "hold")
    for target, yes in zip(project.targets, ("--yes", "-y"), strict=False):
        project.change(target, yes)
        assert project.state(target) == "held"


@pytest.mark.option("revoke --dry-run")
def test_a_dry_run_shows_the_files_and_revokes_none_even_with_yes(shared_cluster):
    project = Project(shared_cluster, "revoke")
    before = project.fetch(target := project.targets[0])["version"]
    shown = project.change(target, "--dry-run").stdout
    assert [file.name in shown for file in project.files] == [True, False, False]
    after = project.fetch(target)
    assert (after["ok"], after["version"]) == (True, before)
