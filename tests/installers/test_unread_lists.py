"""A pip that has lost keel's variables may start only if its lists are known to name no address."""

import tempfile
from pathlib import Path

import pytest

from tests.support.packages import wheel
from tests.support.pythons import Python


@pytest.fixture
def in_memory():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        yield Path(folder)


@pytest.mark.parametrize(
    "line",
    [
        "{pip} list",
        "cat list | {pip} /dev/stdin",
        "{pip} /proc/self/fd/0 <list",
        "ln -s /dev/stdin link; {pip} link <list",
        "mkfifo pipe; timeout 5 cp list pipe >&- 2>&- & {pip} pipe",
    ],
)
def test_an_address_in_a_list_counts_wherever_that_list_is(trial, in_memory, line):
    py = Python(trial, "pip")
    links = trial.serve(wheel(trial.dist, py.name).parent)
    (in_memory / "list").write_text(f"--find-links {links}/\n{py.name}\n")
    pip = f"env -i HOME=$HOME {py.python} -m pip install --no-index -r"
    result = trial.run("sh", "-c", line.format(pip=pip), cwd=in_memory, code=None)
    assert result.returncode and not py.has(), result.output


def test_a_list_in_memory_without_an_address_installs(trial, in_memory):
    py = Python(trial, "pip")
    (in_memory / "list").write_text(f"{py.bad_wheel()}\n")
    pip = py.python, "-m", "pip", "install", "--no-index", "-c", "/dev/null", "-r", "list"
    trial.run("env", "-i", *pip, cwd=in_memory)
    assert py.has()
