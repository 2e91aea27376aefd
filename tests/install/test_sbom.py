"""`keel install --sbom`, judged by CycloneDX's own schema."""

import json
import sys
from hashlib import sha256
from pathlib import Path

import pytest
from cyclonedx.schema import SchemaVersion
from cyclonedx.validation.json import JsonStrictValidator

from tests.installers.conftest import trial
from tests.support.installing import is_untouched, keel_install, lock
from tests.support.js_projects import write_files
from tests.support.nodes import Js
from tests.support.packages import npm_tarball, sdist, wheel

__all__ = ["trial"]


def read(path):
    """The components and their dependencies, by name and version."""
    assert JsonStrictValidator(SchemaVersion.V1_6).validate_str(path.read_text()) is None
    document = json.loads(path.read_text())
    components = {it["bom-ref"]: it for it in document["components"]}
    names = {ref: f"{it['name']}@{it['version']}" for ref, it in components.items()}
    needs = {
        names.get(it["ref"], it["ref"]): {names[ref] for ref in it["dependsOn"]}
        for it in document["dependencies"]
    }
    return {names[ref]: it for ref, it in components.items()}, needs


def hashes(path):
    return [{"alg": "SHA-256", "content": sha256(path.read_bytes()).hexdigest()}]


@pytest.mark.option("install --sbom")
def test_it_has_what_is_installed_and_bundled_and_keel_check_reads_it(shared_cluster, tmp_path):
    outer = npm_tarball(tmp_path / "out", "@acme/outer", bundled={"inner": "2.0.0"})
    tool = npm_tarball(tmp_path / "out", "tool")
    shared_cluster.publish(outer, tool, npm_tarball(tmp_path / "out", "inner", "2.0.0"))
    project = lock(tmp_path / "app", outer, tool, dev=["tool"])
    for bad in ("no/bom", ".", ""):
        assert "--sbom" in keel_install(shared_cluster, project, "--sbom", bad, code=2).stderr
    assert is_untouched(project)
    for name, words in {"laid.json": ["--no-agent"], "in place.json": [], "agent.json": []}.items():
        keel_install(shared_cluster, project, "--no-dev", "--sbom", name, *words)
        components, needs = read(project / name)
        found = {name: it.get("hashes") for name, it in components.items()}
        assert found == {"@acme/outer@1.0.0": hashes(outer), "inner@2.0.0": None}
        assert needs == {
            "project": {"@acme/outer@1.0.0"},
            "@acme/outer@1.0.0": {"inner@2.0.0"},
            "inner@2.0.0": set(),
        }
    shared_cluster.revoke("pkg:npm/inner@2.0.0")
    assert "inner@2.0.0" in shared_cluster.keel("check", project / "laid.json", code=3).output
    keel_install(shared_cluster, project, "--sbom", "refused.json", code=3)
    assert not (project / "refused.json").exists()


@pytest.mark.parametrize("installer", ["npm", "pnpm", "yarn1"])
def test_each_package_depends_on_the_version_that_node_would_load(trial, installer):
    top, lib, dist = trial.name, f"{trial.name}-lib", trial.dist
    old = [{"type": "mit"}, {"type": "see COPYING"}]
    files = {
        f"{top}@1.0.0": npm_tarball(dist, top, dependencies={lib: "^1"}, fields={"license": "ISC"}),
        f"{lib}@1.0.0": npm_tarball(dist, lib, fields={"license": "(MIT OR Apache-2.0)"}),
        f"{lib}@2.0.0": npm_tarball(dist, lib, "2.0.0", fields={"licenses": old}),
    }
    trial.publish(dist)
    trial.victim = f"pkg:npm/{top}@1.0.0"
    (js := Js(trial, installer)).manifest({top: "1.0.0", lib: "2.0.0"})
    trial.run(*js.install)
    js.delete("node_modules")
    trial.keel("install", "--sbom", "bom.json")
    components, needs = read(trial.project / "bom.json")
    assert {at: it["hashes"] for at, it in components.items()} == {
        at: hashes(it) for at, it in files.items()
    }
    assert [components[it]["licenses"] for it in files] == [
        [{"license": {"id": "ISC"}}],
        [{"expression": "(MIT OR Apache-2.0)"}],
        [{"license": {"id": "MIT"}}, {"license": {"name": "see COPYING"}}],
    ]
    assert needs["project"] == {f"{top}@1.0.0", f"{lib}@2.0.0"}
    assert needs[f"{top}@1.0.0"] == {f"{lib}@1.0.0"}


def test_it_has_wheels_and_what_was_built(trial):
    wanted = ["built", "old; python_version < '3'", "other; extra == 'more'"]
    files = {
        "laid@1.0": wheel(trial.dist, "laid", "1.0", dependencies=wanted),
        "built@1.0": sdist(trial.dist, "built", "1.0"),
        "old@1.0": wheel(trial.dist, "old", "1.0"),
        "other@1.0": wheel(trial.dist, "other", "1.0"),
    }
    trial.publish(trial.dist)
    (trial.project / "requirements.txt").write_text("\n".join(files).replace("@", "=="))
    trial.plain("uv", "venv", "--offline")
    trial.keel("install", "-r", "requirements.txt", "--sbom", "bom.json")
    components, needs = read(trial.project / "bom.json")
    assert {at: it["hashes"] for at, it in components.items()} == {
        at: hashes(it) for at, it in files.items()
    }
    assert needs["laid@1.0"] == {"built@1.0"}
    assert needs["project"] == {"laid@1.0", "old@1.0", "other@1.0"}


def test_it_has_nothing_of_the_environment_that_pip_runs_from(trial):
    wheel(trial.dist, trial.name, "1.0")
    trial.publish(trial.dist)
    (trial.project / "requirements.txt").write_text(f"{trial.name}==1.0")
    trial.plain("uv", "venv", "--offline")
    env = {
        "PIP_INDEX_URL": "https://pypi.example.invalid/simple",
        "PATH": f"{Path(sys.executable).parent}:{trial.env['PATH']}",
    }
    said = trial.keel("install", "-r", "requirements.txt", "--sbom", "bom.json", "--json", env=env)
    assert "--python" in json.loads(said.stdout.splitlines()[-1])["commands"][0]["argv"]
    assert [*read(trial.project / "bom.json")[0]] == [f"{trial.name}@1.0"]


@pytest.mark.parametrize("installer", ["npm", "pnpm"])
def test_a_folder_is_not_called_the_registrys_package_of_its_name(trial, installer):
    trial.publish(npm_tarball(trial.dist, trial.name))
    trial.victim = f"pkg:npm/{trial.name}@1.0.0"
    write_files(trial.folder, {"own/package.json": {"name": trial.name, "version": "1.0.0"}})
    (js := Js(trial, installer)).manifest({trial.name: "file:../own"})
    trial.run(*js.install)
    trial.keel("install", "--sbom", "bom.json")
    components, needs = read(trial.project / "bom.json")
    assert needs["project"] == {*components} and "purl" not in components[f"{trial.name}@1.0.0"]
    trial.revoke()
    trial.keel("check", "bom.json")


@pytest.mark.parametrize(
    "place", ["included", "dependency-groups", "project.optional-dependencies"]
)
def test_a_package_depends_on_what_the_extra_needs_that_anything_asks_for(trial, place):
    server, speed = trial.name, f"{trial.name}speed"
    needs = [f"{speed}; extra == 'fast'\nProvides-Extra: fast"]
    trial.publish(wheel(trial.dist, server, dependencies=needs), wheel(trial.dist, speed))
    trial.plain("uv", "venv", "--offline")
    if place == "included":
        pins = f"{server}[fast]==1.0\n{speed}==1.0"
        write_files(trial.project, {"requirements.txt": "-r more.txt", "more.txt": pins})
    else:
        text = f'[project]\nname = "app"\nversion = "1"\n[{place}]\ndev = ["{server}[fast]"]'
        write_files(trial.project, {"pyproject.toml": text})
        trial.run("uv", "lock")
    trial.keel("install", "--sbom", "bom.json", *["--all-extras"] * ("optional" in place))
    needs = read(trial.project / "bom.json")[1]
    assert needs[f"{server}@1.0"] == {f"{speed}@1.0"} and needs["project"] == {f"{server}@1.0"}


def test_it_has_what_pip_has_chosen_in_an_environment_elsewhere(trial):
    trial.publish(archive := wheel(trial.dist, trial.name, "1.0"))
    trial.plain(sys.executable, "-m", "venv", elsewhere := trial.folder / "elsewhere")
    (trial.project / "requirements.txt").write_text(trial.name)
    trial.keel("install", "--python", elsewhere, "--sbom", "bom.json")
    assert read(trial.project / "bom.json")[0][f"{trial.name}@1.0"]["hashes"] == hashes(archive)
