"""GATE-8, RUN-4, RUN-13: After a project has moved from a revoked version to a valid one, a program that fails under `keel run -- uv
run` with `--offline`, or with an unrelated `HF_HUB_OFFLINE=1`, loses its exit code: keel exits 3 and names the revoked version,
which nothing asked for.

The cause: `GateServer._missed_in_cache` takes every failure of an offline `uv run` for a miss in the cache,
`cache_misses.named_among` matches the project's name without its version, and `is_offline` accepts any variable that ends in
_OFFLINE.
Control: without the option or the variable, the program's exit code 7 passes through.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, loud_wheel, show, verdict
from install_kit import any_wheel, write
from product import run_check


def check(lab):
    victim, faults, project = loud_wheel(lab), [], lab.folder()
    fixed = any_wheel(lab.folder(), "victim", "1.1", {"victim/__init__.py": ""})
    manifest = '[project]\nname = "app"\nversion = "1"\nrequires-python = ">=3.11"\ndependencies = ["victim==%s"]\n'
    with bench(lab, victim, fixed) as here:
        machine, failing = here.machine(), ("python", "-c", "import victim; exit(7)")
        machine.run("uv", "sync", cwd=write(project, {"pyproject.toml": manifest % "1.0"})).ok(
            "cannot judge: the install"
        )
        here.revoke(victim)
        machine.run("uv", "sync", cwd=write(project, {"pyproject.toml": manifest % "1.1"})).ok(
            "cannot judge: the repair"
        )
        machine.run("uv", "run", *failing, cwd=project).expect(7, "cannot judge: the control")
        for label, words, env in (
            ("--offline", ["--offline"], {}),
            ("HF_HUB_OFFLINE=1", [], {"HF_HUB_OFFLINE": "1"}),
        ):
            result = show(label, machine.run("uv", "run", *words, *failing, cwd=project, env=env))
            if result.code != 7:
                faults.append(f"with {label}, exit 7 became {result.code}")
    return verdict(faults, "the exit code passed through")


run_check(check, setup=False, limit=175)
