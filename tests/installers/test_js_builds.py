"""No command runs the install script of a stopped package that is in the tree already."""

import shlex

import pytest

from tests.support.nodes import NATIVE, Js
from tests.support.paths import REASON
from tests.support.tools import NODE, PROGRAMS


class Unbuilt(Js):
    """A project with the victim, whose script has not run, and another package."""

    def __init__(self, trial, installer):
        trial.victim = f"pkg:npm/{trial.name}@1.0.0"
        super().__init__(trial, installer)
        self.mark, self.good = trial.folder / "ran", f"{self.name}-good"
        self.publish(fields={"scripts": {"postinstall": f"touch {self.mark}"}})
        self.publish(self.good)
        self.needs = {self.name: "^1.0.0", self.good: "^1.0.0"}
        self.manifest(self.needs)
        self.write("pnpm-workspace.yaml", "strictDepBuilds: false\n")

    def allow(self):
        self.manifest(self.needs, trustedDependencies=[self.name])
        self.write("pnpm-workspace.yaml", f"allowBuilds:\n  {self.name}: true\n")

    def words(self, text):
        return text.format(bad=self.name, good=self.good).split()

    def builds_nothing(self, *texts):
        for words in map(self.words, texts):
            self.trial.run(self.program, *words)
            assert not self.mark.exists(), words

    def refuses(self, *texts):
        """By name, and by path."""
        path = PROGRAMS[self.installer][self.program]
        by_path = [path] if self.installer in NATIVE else [NODE, path]
        for words in map(self.words, texts):
            assert REASON in self.trial.run(self.program, *words, code=3).stderr
            assert not self.mark.exists(), words
            script = shlex.join(map(str, [*by_path, *words]))
            result = self.trial.run("sh", "-c", script, code=None)
            assert result.returncode and REASON in result.stderr, result.output
            assert not self.mark.exists(), script


@pytest.mark.parametrize(
    ("installer", "commands"),
    [
        ("npm11", ["rebuild {bad}", "reb {good} {bad}", "rb"]),
        ("pnpm", ["rebuild {bad}", "-r rb {bad}", "update {good}"]),
        ("pnpm10", ["rebuild {bad}", "rb"]),
    ],
)
def test_a_rebuild_is_refused_before_any_script(trial, installer, commands):
    js = Unbuilt(trial, installer)
    js.allow()
    trial.run(*js.install, "--ignore-scripts")
    trial.run(js.program, "rebuild", js.name)
    js.mark.unlink()
    js.clean()
    trial.run(*js.install, "--ignore-scripts")
    trial.revoke()
    js.allow()  # an edit is no excuse
    js.refuses(*commands)


def test_a_global_rebuild_is_refused(trial):
    js = Unbuilt(trial, "npm11")
    trial.env["npm_config_prefix"] = str(trial.folder / "global")
    trial.run(*js.add, "-g", "--ignore-scripts", js.name)
    trial.revoke()
    js.refuses("rebuild -g")


def test_a_rebuild_goes_ahead_if_the_stopped_package_was_left_out(trial):
    js = Unbuilt(trial, "npm11")
    js.manifest({js.good: "1.0.0"}, devDependencies={js.name: "1.0.0"})
    trial.run(*js.install, "--omit=dev")
    trial.revoke()
    trial.run("npm", "rebuild", js.good)


def test_bun_trusts_only_what_is_allowed(trial):
    js = Unbuilt(trial, "bun")
    trial.run(*js.install)
    trial.run("bun", "pm", "trust", js.name)
    js.mark.unlink()
    js.start_afresh(js.needs)
    trial.run(*js.install)
    trial.revoke()
    js.refuses("pm trust {bad}", "pm trust --all")
    assert js.name in trial.run("bun", "pm", "untrusted").output


@pytest.mark.parametrize("installer", ["pnpm", "pnpm10", "bun"])
@pytest.mark.parametrize("way_out", ["update {bad}", "add {bad}@1.0.1", "remove {bad}"])
def test_a_script_that_is_allowed_after_the_stop_does_not_run_in_a_repair(
    trial, installer, way_out
):
    js = Unbuilt(trial, installer)
    trial.run(*js.install)
    js.publish(version="1.0.1")
    trial.revoke()
    js.allow()
    if way_out.startswith("update"):
        js.refuses("install", "add {good}")
        if installer == "bun":
            js.refuses("remove {good}", "patch {good}")
        else:
            js.refuses("remove {good}")
            js.builds_nothing("patch {good}")
    trial.run(js.program, *js.words(way_out))
    trial.run(*js.frozen)
    assert not js.mark.exists()
    if way_out.startswith("update"):
        js.builds_nothing("remove {good}")


@pytest.mark.parametrize("installer", ["pnpm", "pnpm10", "bun"])
@pytest.mark.parametrize("script", ["blocked", "run before"])
def test_what_needs_a_stopped_package_with_a_script_can_be_removed(trial, installer, script):
    js = Unbuilt(trial, installer)
    js.publish(parent := f"{js.name}-app", dependencies={js.name: "^1.0.0"})
    js.needs = {parent: "1.0.0", js.good: "1.0.0"}
    js.manifest(js.needs) if script == "blocked" else js.allow()
    trial.run(*js.install)
    assert js.mark.exists() == (script != "blocked")
    trial.revoke()
    trial.run(*js.remove, parent)
    trial.run(*js.frozen)


@pytest.mark.parametrize("installer", ["pnpm", "bun"])
def test_naming_a_package_is_no_excuse_while_another_needs_it(trial, installer):
    js = Unbuilt(trial, installer)
    js.publish(parent := f"{js.name}-app", dependencies={js.name: "1.0.0"})
    js.needs[parent] = "1.0.0"
    js.manifest(js.needs)
    trial.run(*js.install)
    js.publish(version="1.0.1")
    trial.revoke()
    js.allow()
    js.refuses("remove {bad}", "add {bad}@1.0.1")
    js.clean()
    trial.run(*js.remove, js.name, parent)
    assert not js.mark.exists()


@pytest.mark.parametrize("installer", ["pnpm", "bun"])
def test_naming_a_package_is_no_excuse_for_its_copy_under_another_name(trial, installer):
    js = Unbuilt(trial, installer)
    js.needs["alias"] = f"npm:{js.name}@1.0.0"
    js.manifest(js.needs)
    trial.run(*js.install)
    js.publish(version="1.0.1")
    trial.revoke()
    js.allow()
    js.refuses("remove {bad}", "update {bad}", "add other@npm:{bad}@1.0.1")
    trial.run(*js.remove, js.name, "alias")
    assert not js.mark.exists()


@pytest.mark.parametrize("installer", ["pnpm", "bun"])
def test_naming_a_package_is_an_excuse_only_in_the_member_that_needs_it(trial, installer):
    js = Unbuilt(trial, installer)
    js.manifest(workspaces=["member"])
    js.write("member/package.json", {"name": "member", "dependencies": js.needs})
    js.write("pnpm-workspace.yaml", (members := "packages: [member]\n") + "strictDepBuilds: false")
    trial.run(*js.install)
    js.publish(version="1.0.1")
    trial.revoke()
    js.manifest(workspaces=["member"], trustedDependencies=[js.name])
    js.write("pnpm-workspace.yaml", f"{members}allowBuilds:\n  {js.name}: true\n")
    trial.run(*js.remove, js.name, code=None)  # the root has no such dependency
    js.refuses("add {bad}@1.0.1" + " -w" * (installer == "pnpm"))
    if installer == "pnpm":
        trial.run("pnpm", "--filter", "member", "remove", js.name)
    else:
        trial.run(*js.remove, js.name, cwd=js.project / "member")
    assert not js.mark.exists()


@pytest.mark.parametrize("needer", [".", "member"])
def test_pnpm_changes_only_the_root_if_a_member_tells_it_to(trial, needer):
    js = Unbuilt(trial, "pnpm")
    js.manifest()
    js.write("member/package.json", {"name": "member"})
    js.write(f"{needer}/package.json", {"name": "needer", "dependencies": js.needs})
    js.write("pnpm-workspace.yaml", (members := "packages: [member]\n") + "strictDepBuilds: false")
    trial.run(*js.install)
    js.publish(version="1.0.1")
    trial.revoke()
    js.write("pnpm-workspace.yaml", f"{members}allowBuilds:\n  {js.name}: true\n")
    code = 0 if needer == "." else 3
    trial.run(*js.add, "-w", f"{js.name}@1.0.1", cwd=js.project / "member", code=code)
    assert not js.mark.exists()


def test_an_update_by_bun_is_no_excuse_for_another_members_copy(trial):
    js = Unbuilt(trial, "bun")
    js.manifest(js.needs, workspaces=["member"])
    js.write("member/package.json", {"name": "member", "dependencies": {js.name: "1.0.0"}})
    trial.run(*js.install)
    js.publish(version="1.0.1")
    trial.revoke()
    js.manifest(js.needs, workspaces=["member"], trustedDependencies=[js.name])
    js.refuses("update {bad}")
    trial.run("bun", "update", "-r", "--latest", js.name)
    assert not js.mark.exists()


@pytest.mark.parametrize("by", ["user", "hook"])
def test_a_script_that_is_allowed_elsewhere_does_not_run_in_a_repair(trial, by):
    js = Unbuilt(trial, "pnpm")
    if by == "user":
        js.write(trial.user / "config/pnpm/config.yaml", "dangerouslyAllowAllBuilds: true\n")
    else:
        allows = f"it => ({{...it, allowBuilds: {{{js.name}: true}}}})"
        js.write(".pnpmfile.cjs", f"module.exports = {{hooks: {{updateConfig: {allows}}}}}")
    trial.run(*js.install, "--ignore-scripts")
    trial.revoke()
    js.refuses("remove {good}")
    trial.run(*js.remove, js.name)
    assert not js.mark.exists()


def test_an_update_that_finds_nothing_newer_says_how_to_go_back(trial):
    js = Unbuilt(trial, "npm11")
    js.publish(version="0.9.0")
    trial.run(*js.install, "--ignore-scripts")
    trial.revoke()
    assert f"`npm install {js.name}@OLDER`" in trial.run(*js.update, js.name, code=3).stderr
    trial.run(*js.add, f"{js.name}@0.9.0")
    trial.run(*js.frozen)


def test_bun_is_told_to_repair_with_bun(trial):
    js = Unbuilt(trial, "bun")
    trial.run(*js.install)
    trial.revoke()
    assert f"`bun update {js.name}`" in trial.run(*js.install, code=3).stderr


def test_pnpm_runs_no_revoked_script_if_a_member_tells_it_not_to_change_the_root(trial):
    js = Unbuilt(trial, "pnpm")
    js.write("member/package.json", {"name": "member"})
    js.write("pnpm-workspace.yaml", (members := "packages: [member]\n") + "strictDepBuilds: false")
    trial.run(*js.install)
    js.publish(version="1.0.1")
    trial.revoke()
    js.write("pnpm-workspace.yaml", f"{members}allowBuilds:\n  {js.name}: true\n")
    words = *js.add, "--workspace-root=false", f"{js.name}@1.0.1"
    result = trial.run(*words, cwd=js.project / "member", code=3)
    assert not js.mark.exists(), result.output
