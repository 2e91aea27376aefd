"""A script that waits halfway, so that a test can change things while it is running."""

import subprocess
import tempfile
from contextlib import contextmanager

from tests.support.cluster import Result


@contextmanager
def waiting_job(keel, script, *, env, cwd, first=":"):
    """Under `keel run`. Gives a function that lets it go on with `script`, and gives the result."""
    command = [*keel, "run", "--", "sh", "-ec", f"{first}; echo waiting; read line; {script}"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with (
        tempfile.TemporaryFile("a+") as errors,
        subprocess.Popen(command, env=env, cwd=cwd, text=True, stderr=errors, **pipes) as job,
    ):

        def finish():
            output = job.communicate("\n", timeout=200)[0]
            errors.seek(0)
            return Result(command, job.returncode, output, errors.read())

        try:
            assert job.stdout.readline() == "waiting\n", finish().output
            yield finish
        finally:
            job.kill()
