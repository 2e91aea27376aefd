"""Under `keel run`, an installer takes a local archive only if its origin is known."""

import shutil
import sys
import zipfile

import pytest

from tests.installers.test_handed_on import javascript
from tests.support.nodes import INSTALLERS
from tests.support.packages import npm_tarball, sdist, wheel
from tests.support.paths import REASON
from tests.support.pythons import BIN, Python, sha256

ALLOW = "run", "--allow-unknown-files", "--"


def is_refused(result, name):
    said = result.stderr
    return result.returncode == 5 and f"/{name}@1.0.0: unlisted" in said and ALLOW[1] in said


@pytest.mark.parametrize("installer", ["pip", "uv"])
@pytest.mark.parametrize("make", [wheel, sdist])
@pytest.mark.parametrize("way", ["path", "links"])
def test_an_archive_that_the_catalog_lacks_needs_the_option(trial, installer, make, way):
    py, archive = Python(trial, installer), make(trial.dist, trial.name, "1.0.0")
    words = [archive] if way == "path" else ["--no-index", "--find-links", trial.dist, py.name]
    assert is_refused(trial.run(*py.install, *words, code=None), py.name) and not py.has()
    trial.keel(*ALLOW, *py.install, *words)
    trial.run(py.python, "-c", f"import {py.name}")


@pytest.mark.option("run --allow-unknown-files")
def test_the_option_counts_for_one_command_and_never_for_what_is_stopped(trial):
    py, archive = Python(trial, "uv"), wheel(trial.dist, trial.name, "1.0.0")
    install = *py.install, "--no-index", "--find-links", trial.dist, py.name
    trial.keel("run", "--allow-unknown-files", "--", "sh", "-c", '"$@"', "-", *install)
    assert py.has()
    py.reset()
    assert is_refused(trial.run(*install, code=None), py.name) and not py.has()  # from its cache
    trial.run(*trial.cluster.program, *ALLOW, *install)
    py.reset()
    trial.victim = f"sha256:{sha256(archive)}"
    trial.revoke()
    assert REASON in trial.keel(*ALLOW, *install, code=3).stderr and not py.has()


@pytest.mark.parametrize("installer", INSTALLERS)
def test_a_tarball_that_the_catalog_lacks_needs_it_too(trial, installer):
    js = javascript(trial, installer)
    scripts = {"scripts": {"postinstall": f"touch {trial.folder}/ran"}}
    tarball = npm_tarball(js.project / "vendor", js.name, fields=scripts)
    js.manifest({js.name: f"file:vendor/{tarball.name}"})
    assert is_refused(trial.run(*js.install, code=None), js.name)
    assert not js.versions() and not (trial.folder / "ran").exists()
    trial.keel(*ALLOW, *js.install, *["--ignore-scripts"] * (js.program == "pnpm"))
    trial.run("node", "-e", f"require('{js.name}')")


def test_a_namesake_is_refused_and_a_repacked_copy_installs(trial):
    listed = (py := Python(trial, "pip")).bad_wheel()
    other = wheel(trial.folder / "other", py.name, "1.0.0", script=py.name, files={"more.py": ""})
    assert is_refused(trial.run(*py.install, other, code=None), py.name)
    with zipfile.ZipFile(shutil.copy(listed, other), "a") as archive:
        archive.comment = b"repacked"
    trial.run(*py.install, other)
    py.reset()
    trial.run(*py.install, listed)


@pytest.mark.parametrize(
    "build",
    ["uv build --wheel -o {out} {tree}", "{pip} wheel -w {out} {tree}", "cd {tree}; uv build"],
)
@pytest.mark.parametrize("when", ["same command", "earlier command"])
def test_a_wheel_that_was_built_under_keel_installs(trial, build, when):
    tree = (py := Python(trial, "uv")).source_tree(py.name)
    out = trial.folder / "out" if "{out}" in build else tree / "dist"
    build = build.format(out=out, tree=tree, pip=f"{py.python} -m pip")
    build = f"({build} --wheel)" if build.startswith("cd") else build
    install = f"cp {out}/*.whl ~; uv pip install ~/*.whl"
    for script in [f"{build}; {install}"] if when == "same command" else [build, install]:
        trial.run("sh", "-ec", script)
    assert py.has()
    trial.plain("sh", "-ec", "rm ~/*.whl")
    trial.keel("check", py.venv)


@pytest.mark.parametrize(
    "script", ["cp {0} .", "uv build --wheel own; cp {0} .", "{1} wheel {0} || cp {0} ."]
)
def test_a_copy_is_no_build(trial, script):
    (py := Python(trial, "uv")).source_tree("own")
    script = script.format(wheel(trial.dist, py.name, "1.0.0"), f"{py.python} -m pip")
    result = trial.run("sh", "-ec", f"{script}; uv pip install *.whl", code=None)
    assert is_refused(result, py.name) and not py.has()


@pytest.mark.parametrize("installer", INSTALLERS)
def test_a_tarball_that_was_packed_under_keel_installs(trial, installer):
    js, source = javascript(trial, installer), trial.folder / "source"
    js.write(source / "package.json", {"name": js.name, "version": "1.0.0"})
    js.write(source / "index.js", "")
    trial.run(js.program, *["pm"] * (installer == "bun"), "pack", cwd=source)
    js.manifest({js.name: f"file:{next(source.glob('*.tgz'))}"})
    trial.run(*js.install)
    assert js.versions() == {"1.0.0"}


@pytest.mark.parametrize("installer", ["pip", "uv"])
def test_a_projects_own_sources_install(trial, installer):
    py = Python(trial, installer)
    trees = [py.source_tree(it) for it in ("editable", "plain", "cloned")]
    for words in (["init"], ["add", "."], ["commit", "-m", "first"]):
        trial.plain("git", "-c", "user.name=a", "-c", "user.email=a@b", *words, cwd=trees[2])
    for _ in range(2):  # the second finds the builds in its cache
        py.reset()
        trial.run(*py.install, "-e", trees[0], trees[1], f"git+file://{trees[2]}")
        assert all(py.has(it.name) for it in trees)
    trial.keel("check", py.venv)


def test_a_fresh_environment_has_its_pip(trial):
    trial.run(sys.executable, "-m", "venv", "env")
    trial.run("env/bin/python", "-m", "pip", "--version")
    trial.keel("check", "env")


def test_other_programs_read_such_an_archive_and_what_is_installed_runs(trial):
    py = Python(trial, "uv")
    archive = wheel(trial.project, py.name, "1.0.0", script=py.name)
    py.project(py.name, more=f'[tool.uv.sources]\n{py.name} = {{ path = "{archive.name}" }}\n')
    trial.plain(BIN / "uv", "sync", "--offline")
    trial.run(py.python, "-m", "zipfile", "-t", archive)
    assert py.printed(trial.run("uv", "run", py.name))


@pytest.mark.parametrize("installer", ["pip", "uv", "npm", "pnpm"])
def test_without_the_gate_such_a_package_is_taken_out_at_the_end(trial, installer):
    trial.env["KEEL_NO_GATE"] = "1"
    if installer in ("pip", "uv"):
        py = Python(trial, installer)
        archive, has = wheel(trial.dist, py.name, "1.0.0"), py.has
        install = *py.install, archive
    else:
        js = javascript(trial, installer)
        archive, has = npm_tarball(trial.dist, js.name), js.versions
        install = *js.add, archive
    assert is_refused(trial.run(*install, code=None), trial.name) and not has()
    trial.publish(archive)
    trial.run(*install)
    assert has()


def test_the_option_passes_no_stopped_wheel_however_it_is_named(trial):
    trial.allow_unknown_files()
    py = Python(trial, "uv")
    archive, *_ = [wheel(trial.project / it, py.name, "1.0.0") for it in (".", "third party")]
    py.project(py.name, more='[tool.uv]\nfind-links = ["."]\n')
    py.write("setup.py", "")
    py.write("hash.txt", f"{py.name} @ ./{archive.name}#sha256={sha256(archive)}\n")
    py.write("space.txt", f"--find-links third party\n{py.name}\n")
    py.write("links/all.html", f'<a href="../{archive.name}?raw=true">x</a>')
    lines = "-r hash.txt", "-r space.txt", f"-f links/all.html {py.name}", f"-f . {py.name}"
    commands = [*(f"uv --no-config pip install {it}" for it in lines), "uv sync"]
    for code in (0, 3):
        for command in commands:
            py.reset()
            trial.run(*command.split(), "--no-index", code=code)
            assert py.has() == (not code), command
        trial.cluster.revoke(f"sha256:{sha256(archive)}", code=None)


@pytest.mark.parametrize(
    ("installer", "way"),
    [("pnpm", "braces"), ("pnpm", "package.yaml"), ("bun", "braces"), ("bun", "catalog")],
)
def test_nor_a_stopped_tarball_that_only_a_workspace_names(trial, installer, way):
    trial.allow_unknown_files()
    js = javascript(trial, installer)
    tarball = npm_tarball(js.project / "vendor", js.name)
    place, members = f"vendor/{tarball.name}", ["{apps,packages}/*"]
    spec = "catalog:" if way == "catalog" else f"file:../../{place}"
    if way == "package.yaml":
        (js.project / "package.json").unlink()
        js.write(way, f"name: app\ndependencies:\n  {js.name}: file:{place}\n")
    else:
        catalog = {"catalog": {js.name: f"file:./{place}"}} if way == "catalog" else {}
        js.manifest(workspaces={"packages": members, **catalog})
        js.write("pnpm-workspace.yaml", {"packages": members})
        js.write("apps/web/package.json", {"name": "web", "dependencies": {js.name: spec}})
    shutil.copytree(js.project, checkout := trial.folder / "checkout")
    trial.run(*js.install, cwd=checkout)
    assert [*checkout.rglob(f"{js.name}/index.js")]
    trial.cluster.revoke(f"sha256:{sha256(tarball)}")
    trial.run(*js.install, code=3)
    assert not js.versions()


def test_npm_makes_no_build_of_another_archive(trial):
    js = javascript(trial, "npm")
    tarball, copied = npm_tarball(trial.dist, js.name), wheel(trial.dist, js.name, "1.0.0")
    assert is_refused(trial.run("npm", "pack", tarball, code=None), js.name)
    js.manifest(scripts={"build": f"cp {copied} ."})
    install = f"{BIN}/uv pip install --python {sys.executable} --target site *.whl"
    result = trial.run("sh", "-ec", f"npm run build; {install}", code=None)
    assert is_refused(result, js.name), result.output


@pytest.mark.parametrize("installer", ["pip", "npm", "pnpm"])
def test_a_link_to_an_archive_of_any_name_needs_the_option(trial, installer):
    if installer == "pip":
        archive, install = wheel(trial.dist, trial.name, "1.0.0"), Python(trial, "pip").install
    else:
        scripts = {"scripts": {"postinstall": f"touch {trial.folder}/ran"}}
        install = javascript(trial, installer).add
        archive = npm_tarball(trial.folder / "vendor", trial.name, fields=scripts)
    shutil.copy(archive, trial.project / "3f9a")
    (trial.project / archive.name).symlink_to("3f9a")
    assert is_refused(trial.run(*install, f"./{archive.name}", code=None), trial.name)
    assert not (trial.folder / "ran").exists()


@pytest.mark.parametrize("installer", ["npm", "bun"])
def test_the_option_does_not_last_in_an_installers_cache(trial, installer):
    js = javascript(trial, installer)
    tarball = npm_tarball(js.project / "vendor", js.name)
    trial.keel(*ALLOW, *js.add, f"./vendor/{tarball.name}")
    js.delete("node_modules")
    assert is_refused(trial.run(*js.install, code=None), js.name) and not js.versions()


def test_without_the_gate_a_wheel_from_a_folder_of_links_needs_the_option(trial):
    py, _ = Python(trial, "pip"), wheel(trial.dist, trial.name, "1.0.0")
    install = *py.install, "--no-index", "--find-links", trial.dist, py.name
    assert is_refused(trial.keel("run", "--no-gate", "--", *install, code=None), py.name)
    assert not py.has()
    py.bad_wheel()
    trial.keel("run", "--no-gate", "--", *install)


def test_what_was_installed_from_a_local_archive_can_be_copied_moved_and_unpacked(trial):
    js = javascript(trial, "npm")
    tarball = npm_tarball(trial.folder / "vendor", js.name)
    archive = wheel(trial.folder / "vendor", js.name, "1.0.0")
    pip = f"{BIN}/uv pip install -p {sys.executable} --target site"
    install = f"npm install {tarball}; {pip} {archive}"
    trial.keel(*ALLOW, "sh", "-ec", install)
    trial.plain("tar", "-cf", "../all.tar", ".")
    shutil.make_archive(trial.folder / "all", "zip", trial.project)
    python = f"{sys.executable} -c 'import shutil, sys; shutil.{{}}(*sys.argv[1:])'".format
    ways = [
        "cp -a project {0}",
        "cp -r project {0}",
        "mkdir {0}; tar -C {0} -xmf all.tar",
        "cp -r project {0}-old; mkdir {0}; mv {0}-old/* {0}",
        f"{python('copytree')} project {{0}}",
        f"{python('unpack_archive')} all.tar {{0}}",
        f"{python('unpack_archive')} all.zip {{0}}",
        f"{python('copytree').replace('[1:]', '[1:], copy_function=shutil.copy')} project {{0}}",
    ]
    for at, way in enumerate(ways):
        use = f"""cd {at}; node -e 'require("{js.name}")'; cd site"""
        use += f"; {sys.executable} -c 'import {js.name}'"
        trial.run("sh", "-ec", f"{way.format(at)}; {use}", cwd=trial.folder)
        trial.run("sh", "-ec", use, cwd=trial.folder)


@pytest.mark.parametrize("installer", ["pip", "uv"])
@pytest.mark.parametrize("options", [(), ("--target", "lib")])
def test_what_a_wheel_vendors_needs_no_origin_of_its_own(trial, installer, options):
    py, info = Python(trial, installer), f"{trial.name}/_vendor/inner-1.0.dist-info"
    files = {"METADATA": "Name: inner\nVersion: 1.0\n", "INSTALLER": "pip\n", "RECORD": ""}
    files["WHEEL"] = "Wheel-Version: 1.0\nTag: py3-none-any\n"
    py.bad_wheel(files={f"{info}/{name}": text for name, text in files.items()})
    trial.run(*py.install, *options, py.name)


BACKEND = """import shutil
def build_wheel(folder, *_, **__):
    shutil.copy("made", f"{folder}/NAME")
    return "NAME"
"""


@pytest.mark.parametrize("installer", ["pip", "uv"])
@pytest.mark.parametrize("has_hashes", [True, False])
def test_a_wheel_that_was_just_built_installs_by_its_name(trial, installer, has_hashes):
    py, archive = Python(trial, installer), wheel(trial.dist, trial.name, "1.0.0")
    system = '[build-system]\nrequires = []\nbuild-backend = "be"\nbackend-path = ["."]\n'
    py.write("lib/pyproject.toml", f'{system}[project]\nname = "{py.name}"\nversion = "1.0.0"\n')
    py.write("lib/be.py", BACKEND.replace("NAME", archive.name))
    with zipfile.ZipFile(archive) as old, zipfile.ZipFile(trial.project / "lib/made", "w") as new:
        bare = "".join(f"{it},,\n" for it in old.namelist())
        for name in old.namelist():
            is_bare = name.endswith("/RECORD") and not has_hashes
            new.writestr(name, bare if is_bare else old.read(name))
    build = f"{BIN}/uv build --wheel -p {py.python} -o w lib"
    install = " ".join(map(str, (*py.install, "--no-index", "-f", "w", py.name)))
    trial.run("sh", "-ec", f"{build}; {install}")
    assert py.has()
    py.reset()
    trial.cluster.revoke(f"sha256:{sha256(trial.project / 'w' / archive.name)}")
    trial.run("sh", "-ec", install, code=3)
    assert not py.has()


def test_a_description_that_a_program_writes_without_a_record_is_no_install(trial):
    info = "lib/site-packages/fake-1.0.dist-info"
    metadata = f"printf 'Name: fake\\nVersion: 1.0\\n' > {info}/METADATA"
    trial.run("sh", "-ec", f"mkdir -p {info}; {metadata}; echo pip > {info}/INSTALLER")
