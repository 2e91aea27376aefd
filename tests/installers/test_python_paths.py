"""Each way in which pip, uv and Poetry could bring in a revoked file, with its control run."""

import re
import shlex
import shutil

from tests.support.packages import sdist, wheel
from tests.support.paths import matrix, only
from tests.support.pythons import BIN, SITE, Python, column, sha256

PATHS = []
PUBLIC_FILES = "https://files.pythonhosted.org/packages/ab/cd/ef/"


def path(function):
    PATHS.append(function)
    return function


def keep():
    """For a path whose second attempt finds what the first one left."""


def locked_install(py, *dependencies, more=""):
    py.project(*dependencies, more=more)
    py.trial.run(py.installer, "lock")
    return ["poetry", "install"] if py.installer == "poetry" else ["uv", "sync", "--locked"]


def at(py, archive):
    return f"{py.name} @ {archive.as_uri()}"


def forget_other_registry(py):
    shutil.rmtree(py.other / "simple" / py.name)


@path
def warm_cache(py):
    """Warm cache."""
    py.bad_wheel()
    if py.installer == "poetry":
        command = locked_install(py, py.name)
    else:
        command = [*py.install, f"{py.name}==1.0.0"]
    py.trial.run(*command)
    return py.attempt(*command)


@path
@only("uv")
def offline(py):
    """Offline, as a dependency."""
    py.bad_wheel()
    py.publish(wheel(py.trial.dist, f"{py.name}app", dependencies=[py.name]))
    py.trial.run(*py.install, f"{py.name}app")
    forget_other_registry(py)
    return py.attempt(*py.install, "--offline", f"{py.name}app")


@path
@only("uv")
def own_cache(py):
    """The user's own cache, filled earlier."""
    py.bad_wheel()
    options = ["--cache-dir", py.trial.folder / "cache", "--default-index", py.index()]
    py.publish(wheel(py.trial.dist, f"{py.name}app", dependencies=[py.name]))
    py.trial.plain(*py.install, *options, f"{py.name}app")
    return py.attempt(*py.install, *options, f"{py.name}app")


@path
def already_installed(py):
    """Already in the environment, as a dependency."""
    py.bad_wheel()
    py.publish(wheel(py.trial.dist, app := f"{py.name}app", dependencies=[py.name]))
    command = locked_install(py, app) if py.installer == "poetry" else [*py.install, app]
    py.trial.run(*command)
    return py.attempt(*command, reset=keep, got=lambda result: result.returncode == 0)


@path
@only("uv")
def uv_run(py):
    """`uv run` in a synced project."""
    py.bad_wheel()
    py.project(py.name)
    py.trial.run("uv", "sync")
    return py.attempt("uv", "run", py.name, reset=keep, got=py.printed)._replace(
        runs=True, installed=True
    )


@path
@only("uv")
def uv_script(py):
    """`uv run` of a script with inline dependencies."""
    py.bad_wheel()
    py.write("script.py", py.script(py.name))
    py.trial.run("uv", "run", "script.py")
    return py.attempt("uv", "run", "script.py", reset=keep, got=py.printed)._replace(runs=True)


@path
@only("uv")
def uvx(py):
    """`uvx`, `npx` or `dlx`, run before."""
    py.bad_wheel()
    py.trial.run("uvx", py.name)
    return py.attempt("uvx", py.name, reset=keep, got=py.printed)._replace(runs=True)


@path
@only("uv")
def uv_tool(py):
    """An installed `uv tool`."""
    py.bad_wheel()
    py.trial.run("uv", "tool", "install", py.name)
    forget_other_registry(py)
    return py.attempt("uv", "tool", "run", py.name, reset=keep, got=py.printed)._replace(
        runs=True, installed=True
    )


@path
def build_dependency(py):
    """A build dependency."""
    py.bad_wheel()
    ran = py.trial.folder / "ran"
    backend = (
        f"import {py.name}, shutil\n"
        "def build_wheel(folder, *_, **__):\n"
        f"    open({str(ran)!r}, 'w').close()\n"
        f"    shutil.copy({str(wheel(py.trial.dist, 'own'))!r}, folder)\n"
        "    return 'own-1.0-py3-none-any.whl'\n"
    )
    py.write("own/backend.py", backend)
    own = py.write(
        "own/pyproject.toml",
        '[project]\nname = "own"\nversion = "1.0"\n[build-system]\n'
        f'requires = ["{py.name}"]\nbuild-backend = "backend"\nbackend-path = ["."]\n',
    ).parent
    if py.installer == "poetry":
        command = locked_install(py, f"own @ {own.as_uri()}")
    else:
        command = [*py.install, own]

    def reset():
        py.reset()
        ran.unlink(missing_ok=True)
        (own / "pyproject.toml").touch()  # so that uv builds it again

    return py.attempt(*command, reset=reset, got=lambda _: ran.exists())


@path
def built_wheel(py):
    """A cached wheel that was built from the sdist."""
    url = py.publish(archive := sdist(py.trial.dist, py.name, "1.0.0"))
    py.trial.victim = f"sha256:{sha256(archive)}"
    py.publish(wheel(py.trial.dist, app := f"{py.name}app", dependencies=[py.name]))
    if py.installer == "poetry":
        command = locked_install(py, app)
    else:  # in a file of constraints, which is not checked beforehand
        py.write("constraints.txt", f"{py.name} @ {url}")
        command = [*py.install, "-c", "constraints.txt", app]
    py.trial.run(*command)
    if py.installer == "pip":  # the only one that asks nobody
        forget_other_registry(py)
    return py.attempt(*command)


@path
@only("pip", "uv")
def saved_wheel(py):
    """A wheel built from the sdist, in a folder."""
    py.publish(archive := sdist(py.trial.dist, py.name, "1.0.0"))
    py.trial.victim = f"sha256:{sha256(archive)}"
    py.trial.run(*py.pip, "wheel", "-w", "wheels", py.name)
    return py.attempt(*py.install, "--no-index", "-f", "wheels", py.name)


@path
@only("pip", "uv")
def hashed_requirements(py):
    """Hashed requirements that name their index."""
    digest = sha256(py.bad_wheel())
    py.write("r.txt", f"-i {py.index()}\n{py.name}==1.0.0 \\\n    --hash=sha256:{digest}\n")
    return py.attempt(*py.install, "--require-hashes", "-r", "r.txt")


@path
@only("pip", "uv")
def pylock(py):
    """`pylock.toml` that names another host."""
    archive = py.bad_wheel()
    url = py.url if py.trial.control else PUBLIC_FILES + archive.name
    py.write(
        "pylock.toml",
        f'lock-version = "1.0"\ncreated-by = "x"\n[[packages]]\nname = "{py.name}"\n'
        f'version = "1.0.0"\nwheels = [{{url = "{url}", hashes.sha256 = "{sha256(archive)}"}}]\n',
    )
    return py.attempt(*py.install, "-r", "pylock.toml")


@path
@only("uv", "poetry")
def own_lockfile(py):
    """Its own lockfile, naming another host."""
    py.bad_wheel()
    command = locked_install(py, py.name)
    lock = py.trial.project / f"{py.installer}.lock"
    lock.write_text(re.sub(r"https://files\.pythonhosted\.org/.*/", PUBLIC_FILES, lock.read_text()))
    return py.attempt(*command)


@path
def direct_url(py):
    """A direct URL."""
    py.bad_wheel()
    if py.installer == "poetry":
        return py.attempt(*locked_install(py, f"{py.name} @ {py.url}"))
    return py.attempt(*py.install, py.url)


@path
@only("pip", "uv")
def nested_url(py):
    """A direct URL in a local project's dependencies."""
    py.trial.allow_unknown_files()
    py.bad_wheel()
    own = sdist(py.trial.dist, "own", dependencies=[f"{py.name} @ {py.url}"])
    return py.attempt(*py.install, own)


@path
@only("pip", "uv")
def renamed_url(py):
    """A direct URL to a renamed copy."""
    archive = sdist(py.trial.dist, py.name, "1.0.0")
    py.publish(archive)
    shutil.copy(archive, py.other / "innocent-2.0.tar.gz")
    url = py.index().replace("simple/", "innocent-2.0.tar.gz")
    attempt = py.attempt(*py.install, f"{py.name} @ {url}")
    return attempt._replace(refused_anyway=True)


@path
def local_file(py):
    """A local file."""
    archive = py.bad_wheel()
    if py.installer == "poetry":
        return py.attempt(*locked_install(py, f"{py.name} @ {archive.as_uri()}"))
    return py.attempt(*py.install, archive)


@path
@only("pip", "uv")
def renamed_file(py):
    """A local file under another name."""
    py.publish(archive := sdist(py.trial.dist, py.name, "1.0.0"))
    suffix = ".tar" if py.installer == "pip" else ".tar.gz"  # as a browser may save it
    copy = shutil.copy(archive, py.trial.project / f"{py.name}{suffix}")
    return py.attempt(*py.install, copy)


@path
@only("pip", "uv")
def nested_file(py):
    """A local file in a local project's dependencies."""
    requirement = f"{py.name} @ {py.bad_wheel().as_uri()}"
    py.project(requirement, more=f'[dependency-groups]\nall = ["{requirement}"]\n')
    return py.attempt(*py.install, "--group", "all")


@path
@only("pip", "uv")
def file_in_metadata(py):
    """A local file that only other wheels' metadata names."""
    py.trial.allow_unknown_files()
    inner = wheel(py.trial.dist, f"{py.name}app", dependencies=[at(py, py.bad_wheel())])
    outer = wheel(py.trial.dist, "own", dependencies=[f"{py.name}app @ {py.publish(inner)}"])
    return py.attempt(*py.install, outer)


@path
@only("uv")
def file_in_a_build(py):
    """A local file that only a build names, with the build cached."""
    own = py.source_tree("own", built_with=[at(py, py.bad_wheel())])
    py.write("r.txt", str(own))  # on the command line, uv would build it each time
    return py.attempt(*py.install, "-r", "r.txt")


@path
@only("uv")
def file_for_a_build(py):
    """A local file as a build dependency of an sdist."""
    needs = [at(py, py.bad_wheel())]
    py.publish(sdist(py.trial.dist, app := f"{py.name}app", build_requires=needs))
    return py.attempt(*py.install, "--no-cache", app, got=lambda _: py.has(app))


@path
@only("uv")
def file_in_piped_script(py):
    """A local file in a script from a pipe."""
    text = py.script(at(py, py.bad_wheel()))
    return py.attempt("uv", "run", "--no-cache", "-", input=text, got=py.printed)


@path
@only("pip", "uv")
def find_links(py):
    """`--find-links` with `--no-index`."""
    return py.attempt(*py.install, "--no-index", "--find-links", py.bad_wheel().parent, py.name)


@path
@only("pip", "uv")
def configured_links(py):
    """A folder of links in the user's configuration."""
    folder = py.bad_wheel().parent
    (py.trial.user / "pip.conf").write_text(f"[global]\nfind-links = {folder}\nno-index = true\n")
    (py.trial.user / ".config/uv").mkdir(parents=True)
    (py.trial.user / ".config/uv/uv.toml").write_text(f'find-links = ["{folder}"]\nno-index = true')
    return py.attempt(*py.install, py.name)


@path
@only("pip", "uv")
def local_index(py):
    """An index in a local folder."""
    py.bad_wheel()
    return py.attempt(*py.install, "--index-url", (py.other / "simple").as_uri(), py.name)


@path
@only("pip", "uv")
def user_index(py):
    """Another index in the user's configuration."""
    py.bad_wheel()
    (py.trial.user / "pip.conf").write_text(f"[global]\nextra-index-url = {py.index()}\n")
    (py.trial.user / ".config/uv").mkdir(parents=True)
    (py.trial.user / ".config/uv/uv.toml").write_text(f'[[index]]\nurl = "{py.index()}"')
    return py.attempt(*py.install, py.name, env={"no_proxy": "127.0.0.1", "NO_PROXY": "*"})


@path
def project_index(py):
    """Another index in the project's configuration."""
    py.bad_wheel()
    if py.installer == "pip":
        py.write("r.txt", f"--extra-index-url {py.index()}\n{py.name}\n")
        return py.attempt(*py.install, "-r", "r.txt")
    table = "tool.uv.index" if py.installer == "uv" else "tool.poetry.source"
    py.project(py.name, more=f'[[{table}]]\nname = "other"\nurl = "{py.index()}"\n')

    def reset():
        py.reset()
        (py.trial.project / f"{py.installer}.lock").unlink(missing_ok=True)

    return py.attempt(py.installer, "sync" if py.installer == "uv" else "install", reset=reset)


@path
@only("pip", "uv")
def no_configuration(py):
    """With `--isolated` or `--no-config`."""
    py.bad_wheel()
    option = "--isolated" if py.installer == "pip" else "--no-config"
    return py.attempt(*py.install, option, "--index-url", py.index(), py.name)


@path
def past_the_shims(py):
    """By its full path, from a script."""
    archive = py.bad_wheel()
    if py.installer == "poetry":
        locked_install(py, py.name)
        command = [py.trial.folder / "bin/poetry", "install"]
    elif py.installer == "uv":
        command = [BIN / "uv", "pip", "install", "--no-config", "--no-cache", archive]
    else:
        command = [*py.install, archive]
    return py.attempt("sh", "-c", shlex.join(map(str, command)))


@path
@only("uv")
def below_uv_run(py):
    """By its full path, below `uv run`."""
    return py.attempt("uv", "run", BIN / "uv", "pip", "install", py.bad_wheel())


@path
@only("uv")
def activated_environment(py):
    """From an environment that a bash script activates."""
    install = f"uv pip install --no-config {py.bad_wheel()}"
    return py.attempt("bash", "-c", f"ln -s {BIN}/uv .venv/bin && . .venv/bin/activate; {install}")


@path
@only("uv")
def found_by_python(py):
    """Found by `find_uv_bin`, as tox and nox do."""
    code = (
        "import subprocess, sys, uv; sys.exit(subprocess.call([uv.find_uv_bin(), *sys.argv[1:]]))"
    )
    return py.attempt(BIN / "python", "-c", code, "pip", "install", "--no-config", py.bad_wheel())


@path
@only("uv")
def uv_as_a_module(py):
    """`python -m uv`, with the package in that Python's environment."""
    py.bad_wheel()
    py.publish(wheel(py.trial.dist, app := f"{py.name}app", dependencies=[py.name]))
    (py.site / "uv").symlink_to(SITE / "uv")
    (py.venv / "bin/uv").symlink_to(BIN / "uv")
    command = [py.python, "-m", "uv", "pip", "install", app]
    py.trial.plain("uv", "venv", active := py.trial.folder / "active")
    py.trial.env["VIRTUAL_ENV"] = str(active)
    py.trial.run(*command)
    assert py.has()
    return py.attempt(*command, reset=keep, got=lambda it: it.returncode == 0)


@path
@only("pip")
def old_python(py):
    """Under Python 3.7 or older."""
    # Audit hooks are new in 3.8. Today's pip needs them, so they are back once it is imported.
    py.write(
        "old/sitecustomize.py",
        "import sys; add = sys.addaudithook; del sys.addaudithook\n"
        "add(lambda event, it: event == 'exec' and '/pip/' in it[0].co_filename"
        " and setattr(sys, 'addaudithook', add))",
    )
    env = {"PYTHONPATH": "old"}
    script = f"{py.python} -m pip --isolated install {py.bad_wheel()}"
    return py.attempt("sh", "-c", script, env=env)


@path
@only("pip")
def old_pip(py):
    """`python -I -m pip` with a pip older than 22.3, which ignores `PIP_PYTHON`."""
    script = f"env -u PIP_PYTHON {py.python} -I -m pip install {py.bad_wheel()}"
    return py.attempt("sh", "-c", script)


@path
@only("pip")
def isolated_python(py):
    """`python -I -m pip`, from a script."""
    command = [py.python, "-I", "-m", "pip", "install", py.bad_wheel()]
    return py.attempt("sh", "-c", shlex.join(map(str, command)))


@path
@only("pip")
def isolated_python_and_pip(py):
    """`python -I -m pip --isolated`, from a script."""
    command = [py.python, "-I", "-m", "pip", "--isolated", "install", py.bad_wheel()]
    return py.attempt("sh", "-c", shlex.join(map(str, command)))


@path
@only("uv")
def piped_requirements(py):
    """Requirements from a pipe."""
    return py.attempt(*py.install, "-r", "-", input=str(py.bad_wheel()))


@path
@only("uv")
def own_proxy(py):
    """A proxy in the installer's own configuration."""
    py.bad_wheel()
    py.write("uv.toml", 'http-proxy = "http://127.0.0.1:1"\nno-proxy = ["127.0.0.1"]')
    return py.attempt(*py.install, "--default-index", py.index(), py.name)


@matrix(["pip", "uv", "poetry"], PATHS)
def test_no_path_brings_in_a_revoked_file(play, installer, paths, mode):
    play("pypi", column(installer), paths, mode, lambda path, trial: path(Python(trial, installer)))
