"""One pass over a node_modules clears only what both of the exact judges would clear."""

import json
import os
import random
import subprocess
from pathlib import Path

import pytest

from keelmirror.agent.gate import trees
from keelmirror.gate import marks
from keelmirror.toolchains.npm.installers.trees import in_folders
from keelmirror.toolchains.scan.unpacked import unpacked_in
from tests.installers.conftest import trial
from tests.installers.test_handed_on import javascript
from tests.support import cargo, golang
from tests.support.maven import write
from tests.support.packages import npm_tarball
from tests.support.paths import REASON
from tests.support.pythons import sha256

__all__ = ["trial"]


def drawn_tree(rng, folder):
    """Hoisted, nested and linked packages, whose notes may say something else than they do."""
    top, packages, noted = folder / "app/node_modules", [], {}
    for number in range(25):
        name = rng.choice(["", "@scope/"]) + f"p{number}"
        slot = top / f".pnpm/{name.replace('/', '+')}@2.0.0/node_modules"
        others = [it / "node_modules" for it in packages[-2:]]
        places = [top, top, slot, slot, *others, *[folder / "node_modules"] * (rng.random() < 0.1)]
        (package := rng.choice(places) / name).mkdir(parents=True)
        stated = json.dumps({"name": name, "version": "1.0.0"})
        (package / "package.json").write_text(rng.choice([stated] * 8 + ["{", "{}"]))
        packages.append(package)
        if package.is_relative_to(top) and rng.random() < 0.3:
            noted[str(package.relative_to(top.parent))] = {"version": "3.0.0"}
        target = rng.choice(packages)
        link = rng.choice([top, package.parent]) / f"link{number}"
        link.parent.mkdir(parents=True, exist_ok=True)
        up = "../" * len(link.parent.relative_to(folder).parts) + str(target.relative_to(folder))
        link.symlink_to(rng.choice([up, up, up, target, "missing"]))
    (top / ".package-lock.json").write_text(json.dumps({"packages": noted}))
    return str(top)


@pytest.mark.parametrize("seed", range(20))
def test_a_reading_has_every_release_that_an_exact_judge_finds(tmp_path, seed):
    top = drawn_tree(random.Random(seed), tmp_path.resolve())
    reading = trees._read(top, None)
    assert reading.is_whole and {*reading.pins} == {*marks.installed(top)}
    for package, pins in reading.pins.items():
        assert {pin for it in unpacked_in("npm", package, 0) for pin in it.holding.pins} <= {*pins}
    reached = {*filter(os.path.isdir, marks.reachable(top, set()))} - {*reading.pins}
    assert bool(reached) <= bool(reading.outside)
    if not reading.outside:
        left = {pin for it in in_folders([Path(top)]) for pin in it.pins}
        assert left <= {pin for it in reading.pins.values() for pin in it}


def test_a_hold_reaches_a_program_that_keeps_loading_from_a_cleared_tree(trial):
    js = javascript(trial, "npm")
    names = [f"{js.name}x{number}" for number in range(3)]
    trial.publish(*(npm_tarball(trial.dist, it) for it in (js.name, *names)))
    trial.run(*js.add, js.name, *names)
    code = f"""const load = (it) => (delete require.cache[require.resolve(it)], require(it));
        const all = {json.dumps([js.name, *names])};
        for (let round = 0; round < 20; round++) all.forEach(load);
        fs.writeSync(1, "loaded\\n");
        for (;;) all.forEach(load), Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 5);
    """
    command, pipe = [*trial.cluster.program, "run", "--", "node", "-e", code], subprocess.PIPE
    with subprocess.Popen(
        command, cwd=trial.project, env=trial.env, stdout=pipe, stderr=pipe, text=True
    ) as node:
        try:
            assert "loaded\n" in iter(node.stdout.readline, "")
            trial.cluster.keel("hold", "--reason", REASON, trial.victim)
            assert REASON in node.communicate(timeout=120)[1] and node.returncode == 3
        finally:
            node.kill()


def test_a_batch_of_yarns_zips_clears_none_that_is_stopped(trial):
    js = javascript(trial, "yarn4")
    trial.env["YARN_NODE_LINKER"] = "pnp"
    names = [f"{js.name}x{number}" for number in range(6)]
    trial.publish(*(npm_tarball(trial.dist, it) for it in (js.name, *names)))
    trial.run(*js.add, js.name, *names)
    (repacked,) = js.project.glob(f".yarn/cache/{names[-1]}-*.zip")
    trial.revoke()
    digest = f"sha256:{sha256(repacked)}"
    trial.cluster.keel("revoke", "--yes", "--reason", REASON, digest, code=None)
    code = f"""for (const it of {json.dumps([*names, js.name])})
        try {{ require(it), console.log(it) }} catch {{}}"""
    assert trial.run("node", "-r", "./.pnp.cjs", "-e", code).stdout.split() == names[:-1]


OVERWRITES = """
const fs = require("fs"), [folder, manifest] = process.argv.slice(1), code = folder + "/index.js";
for (const began = Date.now(); Date.now() - began < 200; ) fs.readFileSync(code);
fs.writeFileSync(folder + "/package.json", manifest);
fs.writeFileSync(code, "console.log('it ran')");
eval(fs.readFileSync(code, "utf8"));
"""


def test_a_package_that_is_overwritten_in_place_is_judged_again_at_once(trial):
    js = javascript(trial, "npm")
    trial.cluster.publish(*(npm_tarball(trial.dist, js.name, it) for it in ("1.0.0", "2.0.0")))
    trial.cluster.revoke(f"pkg:npm/{js.name}@2.0.0")
    folder = trial.project / "node_modules" / js.name
    good, bad = (json.dumps({"name": js.name, "version": it}) for it in ("1.0.0", "2.0.0"))
    for _ in range(3):
        write(folder / "package.json", good), write(folder / "index.js", "")
        result = trial.run("node", "-e", OVERWRITES, folder, bad, code=None)
        assert result.returncode == 3 and "it ran" not in result.stdout, result.output


@pytest.mark.parametrize(
    ("release", "code", "description", "text"),
    [
        (
            "cargo/NAME@2.0.0",
            "NAME/src/lib.rs",
            "NAME/Cargo.toml",
            '[package]\nname = "NAME"\nversion = "1.0.0"\n',
        ),
        (
            "golang/example.com/NAME@v1.2.0",
            "example.com/NAME/lib.go",
            "modules.txt",
            "# example.com/NAME v1.0.0\n## explicit\nexample.com/NAME\n",
        ),
    ],
    ids=["cargo", "go"],
)
def test_so_is_a_vendored_one(trial, release, code, description, text):
    name = javascript(trial, "npm").name
    release, code, description, text = (
        it.replace("NAME", name) for it in (release, code, description, text)
    )
    trial.cluster.publish(
        cargo.crate(trial.dist, name, "2.0.0"),
        golang.module_zip(trial.dist, f"example.com/{name}", "v1.2.0"),
    )
    trial.cluster.revoke(f"pkg:{release}")
    for path, content in (
        (code, ""),
        (description, text),
        (f"{name}/.cargo-checksum.json", json.dumps({"files": {}, "package": "0" * 64})),
    ):
        write(trial.project / "vendor" / path, content)
    script = f"""cd vendor; for _ in 1 2 3; do sleep .1; cat {code}; done
        printf %s "$1" >{description}; echo it ran >{code}; cat {code}"""
    result = trial.run("sh", "-ec", script, "-", text.replace("1.0.0", release[-5:]), code=3)
    assert "it ran" not in result.stdout
