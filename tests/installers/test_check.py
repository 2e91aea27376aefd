"""`keel check` on what real installers write, as users save it."""

import json

import pytest

from keelmirror.toolchains.search import search
from tests.support.packages import npm_tarball, wheel
from tests.support.paths import REASON
from tests.support.pythons import Python, sha256
from tests.support.tools import js_path

FILES = ["uv.lock", "poetry.lock", "pylock.toml", "requirements.txt"]


def test_it_finds_a_revoked_file_wherever_it_is_locked_or_installed(trial):
    py = Python(trial, "uv")
    archive = py.bad_wheel()
    py.project(py.name)
    exports = "uv export -o pylock.toml && uv export -o requirements.txt"
    trial.run("sh", "-c", f"uv sync && poetry lock && {exports}")
    for name in FILES:
        text = (trial.project / name).read_text()
        py.write(f"windows/{name}", "\ufeff" + text.replace("\n", "\r\n"))
    paths = [*FILES, *(f"windows/{name}" for name in FILES), ".venv", py.site, archive, "."]
    checked = trial.keel("check", "--json", *paths).json["checked"]
    assert checked.pop("pyproject.toml")
    assert list(checked.values()) == [1] * 10
    trial.revoke()
    for path in paths:
        answer = trial.keel("check", "--json", path, code=3).json
        assert answer["package"] == trial.victim and REASON in answer["reason"]


def test_it_finds_a_revoked_digest_that_was_never_published(trial):
    digest = sha256(wheel(trial.dist, trial.name))
    (trial.project / "r.txt").write_text(f"{trial.name}==1.0 --hash=sha256:{digest}")
    trial.keel("check", "r.txt")
    trial.cluster.revoke(f"sha256:{digest}")
    assert f"{trial.name}@1.0: revoked" in trial.keel("check", "r.txt", code=3).stderr


@pytest.mark.parametrize(
    ("name", "text", "cause"),
    [
        ("uv.lock", "version = 1\n<<<<<<< HEAD\n", "line 2"),
        ("uv.lock", "version = 1\npackage = 3", "shape"),
        ("uv.lock", "", "not a lockfile"),
        ("pylock.toml", 'lock-version = "2.0"', "newer"),
        ("r.txt", "-r gone.txt", "gone.txt"),
        ("r.txt", "a==1\nb 2.0 oops", "b 2.0 oops"),
        ("notes.md", "", "no lockfile"),
    ],
)
def test_what_cannot_be_read_is_never_called_clean(trial, name, text, cause):
    (trial.project / name).write_text(text)
    assert cause in trial.keel("check", name, code=1).stderr


def test_a_list_of_targets_does_not_pass_as_clean_requirements(trial):
    (path := trial.folder / "targets.txt").write_text("pkg:pypi/six@1.17.0\n")
    assert "is not a requirement" in trial.cluster.keel("check", path, code=1).stderr


def test_a_finding_goes_before_what_is_unread_and_every_answer_has_both_lists(trial):
    trial.publish(wheel(trial.dist, trial.name, "1.0.0"))
    (trial.project / ".old/requirements").mkdir(parents=True)
    (trial.project / ".old/requirements/dev.txt").write_text(f"{trial.name}==1.0.0")
    checked = {".old/requirements/dev.txt": 1}
    answer = trial.keel("check", "--json", ".").json
    assert (answer["checked"], answer["unread"]) == (checked, [])
    (trial.project / "yarn.lock").write_text("")
    for code in (1, 3):
        answer = trial.keel("check", "--json", ".", code=code).json
        assert answer["checked"] == checked
        assert answer["unread"] == [{"path": "yarn.lock", "cause": "it is empty"}]
        assert len(answer["refusals"]) == (code == 3)
        text = trial.keel("check", ".", code=code)
        assert text.stdout == "Read 1 package in 1 path.\n"
        assert "cannot read yarn.lock: it is empty" in text.stderr
        if code == 1:
            trial.revoke()
    assert REASON in text.stderr


def test_a_range_passes_while_its_project_has_an_allowed_version(trial):
    versions = ("1.0.0", "2.0.0")
    trial.publish(
        *(make(trial.dist, trial.name, it) for make in (wheel, npm_tarball) for it in versions)
    )
    (trial.project / "requirements.txt").write_text(f"{trial.name}>=1")
    (trial.project / "package.json").write_text(json.dumps({"dependencies": {trial.name: "*"}}))
    for version, code in zip(versions, (0, 3), strict=True):
        trial.cluster.revoke(*(f"pkg:{it}/{trial.name}@{version}" for it in ("pypi", "npm")))
        answer = trial.keel("check", "--json", ".", code=code).json
    assert len(answer["refusals"]) == 2


def test_it_finds_a_revoked_archive_under_any_name(trial):
    archives = [wheel(trial.dist, trial.name, "1.0.0"), npm_tarball(trial.dist, trial.name)]
    trial.publish(*archives)
    for each in archives:
        (trial.project / f"copy{each.suffix}").write_bytes(each.read_bytes())
    assert trial.keel("check", "--json", ".").json["checked"] == {"copy.tgz": 1, "copy.whl": 1}
    trial.cluster.revoke(trial.victim, f"pkg:npm/{trial.name}@1.0.0")
    assert len(trial.keel("check", "--json", ".", code=3).json["refusals"]) == 2


@pytest.mark.parametrize("installer", ["npm", "pnpm", "pnpm10", "yarn1", "yarn4"])
def test_it_reads_all_that_an_installer_leaves_and_notices_each_cut(trial, installer):
    last, victim = f"z{trial.name}", f"pkg:npm/z{trial.name}@1.0.0"
    first = npm_tarball(trial.dist, trial.name, dependencies={last: "^1"})
    trial.publish(first, npm_tarball(trial.dist, last))
    package = {"name": "app", "dependencies": {trial.name: "^1"}}
    (trial.project / "package.json").write_text(json.dumps(package))
    path = {"PATH": js_path(trial.folder / "bin", installer), "YARN_NPM_MINIMAL_AGE_GATE": "0"}
    trial.env.pop("CI", None)  # it makes every install a frozen one
    trial.run(installer.rstrip("0123456789"), "install", env=path)
    (lock,) = trial.project.glob("*lock*")
    assert trial.keel("check", "--json", ".", trial.user).json["checked"][lock.name] >= 2
    trial.cluster.revoke(victim)
    refusals = trial.keel("check", "--json", ".", code=3).json["refusals"]
    assert {each["package"] for each in refusals} == {victim}
    assert len(refusals) >= (1 if installer == "yarn4" else 2)  # which keeps no node_modules
    text = lock.read_text()
    # An entry of Yarn 1 is still valid without its last lines, which say what it needs.
    valid = range(text.find("\n  resolved"), text.find("dependencies:") + 1)
    for end in range(len(text)):
        lock.write_text(text[:end])
        survey = search([lock])
        found = {str(pin.release) for each in survey.holdings for pin in each.pins}
        assert survey.unread or victim in found or (installer == "yarn1" and end in valid), end


@pytest.mark.parametrize("installer", ["npm", "pnpm", "pnpm10", "yarn1", "yarn4"])
def test_ones_own_folders_are_not_their_held_namesakes(trial, installer):
    member, copied = trial.name, f"z{trial.name}"
    trial.publish(*(npm_tarball(trial.dist, it, "9.0.0") for it in (member, copied)))
    trial.cluster.keel("hold", f"pkg:npm/{member}", f"pkg:npm/{copied}", "--reason", REASON)
    spec = "workspace:*" if "pnpm" in installer else "^1.0.0"
    needs = {member: spec, copied: "file:../outside"}
    for folder, package in {
        ".": {"name": "app", "private": True, "workspaces": ["member"], "dependencies": needs},
        "member": {"name": member, "version": "1.0.0"},
        "../outside": {"name": copied, "version": "1.0.0"},
    }.items():
        (trial.project / folder).mkdir(exist_ok=True)
        (trial.project / folder / "package.json").write_text(json.dumps(package))
    if "pnpm" in installer:
        (trial.project / "pnpm-workspace.yaml").write_text("packages: [member]")
    env = {"PATH": js_path(trial.folder / "bin", installer)}
    env |= {"YARN_NODE_LINKER": "node-modules", "npm_config_install_links": "true"}
    trial.env.pop("CI", None)  # it makes every install a frozen one
    trial.run(installer.rstrip("0123456789"), "install", env=env)
    (skipped,) = (
        it for it in trial.keel("check", "--json", ".").json["skipped"] if "copy" in it["cause"]
    )
    assert skipped["path"].endswith(copied)

    if (real := trial.project / "node_modules" / copied).is_symlink():
        real.unlink()
        real.mkdir()
    (real / "package.json").write_text(json.dumps({"name": copied, "version": "9.0.0"}))
    assert trial.keel("check", "--json", ".", code=3).json["package"] == f"pkg:npm/{copied}@9.0.0"


def test_a_home_in_which_keel_has_run_is_clean(trial):
    trial.publish(wheel(trial.dist, trial.name, "1.0.0"))
    trial.run("true")
    trial.keel("run", "--no-gate", "--", "true")  # which links Cargo's home
    assert [it for it in trial.home.rglob("*") if it.name == ".crates.toml" and not it.exists()]
    trial.keel("check", trial.folder)


def test_every_affected_project_comes_first_and_keels_own_caches_are_summed_up(trial):
    names = [f"{trial.name}-{number}" for number in range(25)]
    trial.publish(*(npm_tarball(trial.dist, name) for name in names))
    folders = {
        trial.project / "a": names,
        trial.project / "b": names[:1],
        trial.home / "run": names,
    }
    for folder, installed in folders.items():
        for name in installed:
            (place := folder / "node_modules" / name).mkdir(parents=True)
            (place / "package.json").write_text(json.dumps({"name": name, "version": "1.0.0"}))
    trial.cluster.revoke(*(f"pkg:npm/{name}@1.0.0" for name in names))
    lines = trial.keel("check", trial.home / "run", ".", code=3).stderr.splitlines()
    assert [line.partition(" revoked")[0] for line in lines if line[0] != " "][:2] == [
        "a/node_modules has 25 packages",
        "b/node_modules has 1 package",
    ]
    assert "  and 20 more, which --json lists" in lines and "own caches" in lines[-2]
    assert len(trial.keel("check", "--json", ".", code=3).json["refusals"]) == 26


@pytest.mark.parametrize(("listed", "installed"), [("1.0+gpu", "1.0"), ("1.0", "1.0+cpu")])
def test_an_installed_package_may_differ_from_its_file_by_a_local_label(trial, listed, installed):
    trial.publish(wheel(trial.dist, trial.name, listed))
    (trial.project / f"{trial.name.replace('-', '_')}-{installed}.dist-info").mkdir()
    trial.keel("check", ".")
    trial.cluster.revoke(f"pkg:pypi/{trial.name}@{listed}")
    trial.keel("check", ".", code=3)


def test_a_repacked_copy_is_stopped_with_the_file_that_it_was_made_from(trial):
    originals = [make(trial.dist, trial.name, "1.0.0") for make in (wheel, npm_tarball)]
    trial.publish(*originals)
    for make in (wheel, npm_tarball):
        make(trial.project, trial.name, "1.0.0", files={"more": ""})
    trial.keel("check", ".")
    trial.cluster.revoke(*(f"sha256:{sha256(each)}" for each in originals))
    assert len(trial.keel("check", "--json", ".", code=3).json["refusals"]) == 2


@pytest.mark.parametrize("name", ["dep", "@scope/dep"])
def test_an_installed_packages_manifest_stands_for_that_package(tmp_path, name):
    def found(folder):
        folder.mkdir(parents=True)
        (folder / "package.json").write_text(json.dumps({"name": name, "version": "1.1.0"}))
        holdings = search([folder / "package.json"]).holdings
        return [(pin.release.project, pin.release.version) for it in holdings for pin in it.pins]

    assert found(tmp_path / "node_modules" / name) == [(name, "1.1.0")]
    assert found(tmp_path / "source") == []
