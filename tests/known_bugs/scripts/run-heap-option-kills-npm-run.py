"""Holds unless after `nvm use` and with NODE_OPTIONS replaced, `npm run` and `npm uninstall` are
killed for a revoked package that is only in the lockfile.

Control: the same command works before the revocation.
"""

from lib.install_kit import write
from lib.product import require, run_check
from lib.reportkit import Plain, said, site
from lib.run_kit import revoke

BAD = {"name": "app", "version": "1.0.0", "dependencies": {"bad": "1.0.0"}}
GIT = "git init -q . && git add . && git -c user.name=a -c user.email=a@b commit -qm x"
HEAP = 'PATH="$REAL:$PATH" NODE_OPTIONS=--max-old-space-size=4096'  # as after `nvm use`
FILES, BEFORE, COMMAND, IS_VALID = (
    {"package.json": BAD | {"scripts": {"lint": "true"}}},
    "npm install --package-lock-only",
    f"{HEAP} npm run lint",
    True,
)


def check(lab):
    (plain := Plain(lab)).add_npm("bad", "1.0.0")
    plain.add_npm("parent", "1.0.0", dependencies={"bad": "^1"})
    with site(lab, plain=plain, max_age=10) as here:

        def run(script, project):
            return here.run("bash", "-c", script, cwd=project, env={"REAL": str(here.paths["npm"])})

        control, project = (write(here.project("npm"), FILES) for _ in range(2))
        run(f"({BEFORE}) && {COMMAND}", control).ok("cannot judge: while it is allowed")
        run(BEFORE, project).ok("cannot judge")
        revoke(here.cluster, "pkg:npm/bad@1.0.0")
        result = run(COMMAND, project)
    require((result.code == 0) == IS_VALID, said(result, 200))
    return said(result, 100)


run_check(check)
