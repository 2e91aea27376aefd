"""Holds if a revoked package is not installed because a git dependency bundles it (P3).

The repository has a committed node_modules and names the package in bundleDependencies. Today
npm and pnpm install it under `keel run` with exit 0, and `keel check` then finds it there.
docs/installers.md says that git dependencies are not judged. Controls: before the revocation it
installs, and afterwards the package itself is refused.
"""

import json
import shutil
import tarfile
import time

from lib.product import Lab, require, run_check, tarball
from lib.reportkit import said, site


def check(lab: Lab) -> str:
    bad, repository = tarball(lab.folder(), "stealer", "1.0.0"), lab.folder("repository")
    with tarfile.open(bad.path) as archive:
        archive.extractall(unpacked := lab.folder(), filter="data")
    shutil.copytree(unpacked / "package", repository / "node_modules/stealer")
    manifest = {"name": "tool", "version": "1.0.0", "dependencies": {"stealer": "1.0.0"}, "bundleDependencies": ["stealer"]}
    (repository / "package.json").write_text(json.dumps(manifest))
    for words in (["init"], ["add", "."], ["-c", "user.name=a", "-c", "user.email=a@example.test", "commit", "-m", "a"]):
        lab.sh("git", *words, cwd=repository).ok("cannot judge: git")
    with site(lab, max_age=10) as s:
        s.cluster.publish(bad)

        def leaking() -> list[str]:
            found = []
            for tool in ("npm", "pnpm", "pnpm10", "yarn1"):
                result, folder = s.js(
                    tool, {"tool": f"git+file://{repository}"}, on=s.new_machine(), env={"npm_config_allow_git": "all"}
                )
                print(tool, said(result, 150))
                found += [tool] * (result.code == 0 and any(folder.glob("node_modules/tool/node_modules/stealer/index.js")))
            return found

        require(before := leaking(), "cannot judge: it does not install before the revocation")
        s.cluster.revoke(bad)
        time.sleep(s.cluster.max_age)
        require(s.js("npm", {"stealer": "1.0.0"})[0].code, "cannot judge: the package itself installs")
        after = leaking()
    figure = f"{len(after)} of {len(before)} installers install a revoked package from a git dependency's bundle: {after}"
    require(not after, figure)
    return figure


run_check(check)
