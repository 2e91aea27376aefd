"""Commands run where files can be written or locked only in some ways."""

import json
import tomllib

import pytest

from tests.installers.test_trigger import compiled
from tests.support.nodes import Js

# As Linux's NFS client has it, a shared lock needs a reader, and an exclusive one a writer.
AS_ON_NFS = """
#include <errno.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/syscall.h>
#include <unistd.h>
int flock(int fd, int how) {
    int mode = fcntl(fd, F_GETFL) & O_ACCMODE;
    if (how & LOCK_SH ? mode == O_WRONLY : how & LOCK_EX && mode == O_RDONLY)
        return errno = EBADF, -1;
    return syscall(SYS_flock, fd, how);
}
"""


def test_with_a_home_on_nfs(trial):
    compiled(trial, "nfs.so", AS_ON_NFS, "-shared", "-fPIC")
    trial.run("true", env={"LD_PRELOAD": str(trial.project / "nfs.so")})


@pytest.mark.mounts
def test_without_any_temporary_folder(trial):
    script = f"""
        for it in {trial.folder} /tmp /var/tmp; do mount --rbind $it $it; done
        for it in /tmp /var/tmp /; do mount -o remount,bind,ro $it; done
        unset TMPDIR; exec "$@" run -- true
    """
    trial.plain("unshare", "-rm", "sh", "-ec", script, "sh", *trial.cluster.program)


def test_npm_publishes_with_the_token_of_the_usual_port_while_another_job_has_that(trial):
    js = Js(trial, "npm")
    js.write("package.json", {"name": js.name, "version": "1.0.0"})
    taken = trial.serve(trial.dist)
    (trial.user / ".npmrc").write_text(
        f"{taken.removeprefix('http:')}/npm/:_authToken=${{TOKEN}}\n"
    )
    token = tomllib.loads(next(trial.cluster.base.rglob("admin.toml")).read_text())["token"]
    env = {"KEEL_AGENT_PORT": taken.rpartition(":")[2], "TOKEN": token}
    assert json.loads(trial.run("npm", "publish", "--json", env=env).stdout)
