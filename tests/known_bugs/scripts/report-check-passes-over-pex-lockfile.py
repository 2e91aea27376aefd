"""Holds if `keel check FOLDER` reads a lockfile that its installer wrote under another name, or at
least says that it did not. pnpm's lockfile of a git branch and a second lockfile of PDM are now
read. Today one of Pex pins a revoked version, is not mentioned, and the check exits 0.
"""

import json

from lib.product import REVOKED
from lib.reportkit import Plain, require, run_check, site, wheel

PROJECT = '[project]\nname = "app"\nversion = "1"\ndependencies = ["parent"]\n'


def check(lab):
    plain, bad = Plain(lab), wheel(lab.folder(), "bad", "1.0")
    plain.add_npm("bad", "1.0.0")
    plain.add_npm("parent", "1.0.0", dependencies={"bad": "1.0.0"})
    plain.add_pypi("bad", bad.path.name, bad.data)
    pdm = (
        '[metadata]\ngroups = ["default"]\nlock_version = "4.5.0"\ncontent_hash = "sha256:00"\n\n'
        '[[package]]\nname = "bad"\nversion = "1.0"\n'
        f'files = [{{file = "{bad.path.name}", hash = "sha256:{bad.sha256}"}}]\n'
    )
    file = {"algorithm": "sha256", "hash": bad.sha256, "url": f"{plain.url}/files/{bad.path.name}"}
    locked = [{"project_name": "bad", "version": "1.0", "artifacts": [file]}]
    pex = {"pex_version": "2.33.0", "locked_resolves": [{"locked_requirements": locked}]}
    written = {"pdm.lock": pdm, "pdm.gpu.lock": pdm, "python-default.lock": json.dumps(pex, indent=2)}

    with site(lab, plain=plain, max_age=10) as s:
        projects = {}
        for name, setting in (("pnpm-lock.yaml", "false"), ("pnpm-lock.topic.yaml", "true")):
            projects[name] = project = s.project("pnpm", {"parent": "1.0.0"})
            (project / "pnpm-workspace.yaml").write_text(f"gitBranchLockfile: {setting}\n")
            s.control.plain("git", "init", "-b", "topic", cwd=project).ok("cannot judge: git")
            s.run("pnpm", "install", "--lockfile-only", cwd=project, keel=False).ok("cannot judge: pnpm")
            require((project / name).exists(), f"cannot judge: pnpm wrote no {name}")
        for name, text in written.items():
            projects[name] = project = lab.folder()
            (project / "pyproject.toml").write_text(PROJECT)
            (project / name).write_text(text)
        s.cluster.revoke("pkg:npm/bad@1.0.0", bad)
        results = {name: s.machine.keel("check", ".", cwd=it) for name, it in projects.items()}
    for name in ("pnpm-lock.yaml", "pdm.lock"):
        results.pop(name).expect(REVOKED, f"cannot judge: {name}")
    silent = [name for name, it in results.items() if it.code == 0 and name not in it.text]
    figure = f"{len(silent)} of 3 lockfiles with a revoked version pass unmentioned: {', '.join(silent)}"
    require(not silent, figure)
    return figure


run_check(check)
