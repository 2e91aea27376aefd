"""`keel check` judges the versions in files that only their own tool can evaluate."""

import pytest

from keelmirror.toolchains.search import search
from tests.support.packages import wheel

PY, JAR, NPM = "pkg:pypi/bad@1.0", "pkg:maven/com.acme/bad@1.0", "pkg:npm/%40acme/bad@1.0.0"
EXTENSION = "<groupId>com.acme</groupId><artifactId>bad</artifactId><version>1.0</version>"
PINNED = [
    ("setup.py", "setup(install_requires=['Bad[x] == 1.0; os_name==\"posix\"'])", PY),
    ("setup.py", 'ALL = """\nbad==1.0\n"""\nif x == 1:\n    setup(extras_require={"a": ALL})', PY),
    ("setup.py", "REQUIRES = ['bad>=1']\nsetup(python_requires='>=3')", "pkg:pypi/bad"),
    ("setup.py", "IPYTHON = 'bad==1.0'\nsetup(python_requires='==3.11')", PY),
    ("setup.py", 'python_requires = """\nbad==1.0\n"""', PY),
    ("setup.py", """setup(extras_require=json.loads('{"shell": ["bad==1.0"]}'))""", PY),
    ("setup.py", """ALL = '{"a": ["bad @ https://x.test/bad-1.0-py3-none-any.whl"]}'""", PY),
    ("setup.cfg", "[options]\r\ninstall_requires =\r\n  bad==1.0  # old==2\r\n", PY),
    ("setup.cfg", "\ufeff[options.extras_require]\ntest = bad\n", "pkg:pypi/bad"),
    ("noxfile.py", '"""other==1.0"""\nsession.install("bad==1.0", "any==2.*")', PY),
    ("tox.ini", "[testenv]\ndeps =\n  py311: bad==1.0\n# other==1.0\n", PY),
    ("pixi.toml", '[pypi-dependencies]\nbad = { version = "==1.0" }\n', PY),
    ("pyproject.toml", '[tool.pixi.pypi-dependencies]\nbad = "==1.0"\n', PY),
    ("pyproject.toml", '[tool.tox.env_run_base]\ndeps = ["bad==1.0"]\n', PY),
    ("environment.yml", "dependencies:\n- python=3.11\n- pip:\n  - bad==1.0\n", PY),
    (".pre-commit-config.yaml", "rev: 1.2.3\nadditional_dependencies: [bad==1.0]", PY),
    (".pre-commit-config.yaml", "additional_dependencies: ['@acme/bad@1.0.0']", NPM),
    ("deno.json", '{"imports": {"a": "npm:@acme/bad@1.0.0", "b": "jsr:@std/fs@1.0.0"}}', NPM),
    ("package.yaml", "version: 2.0.0\ndependencies:\n  '@acme/bad': 1.0.0\n  b: ^1.0.0", NPM),
    ("libs.versions.toml", '[libraries]\na = "com.acme:bad:1.0"\nb = "com.acme:any"', JAR),
    (
        "libs.versions.toml",
        '[versions]\nv = {strictly = "1.0"}\n[libraries]\n'
        'a = {module = "com.acme:bad", version.ref = "v"}',
        JAR,
    ),
    ("build.gradle", "api 'com.acme:bad:1.0'\n// api 'com.acme:old:1.0'\napi 'a.b:c:1.+'", JAR),
    ("build.gradle", "ext.v = '1.0'\napi group: 'com.acme', name: 'bad', version: v", JAR),
    ("build.gradle.kts", 'val v = "1.0"\ndependencies { api("com.acme:bad:${v}") }', JAR),
    (
        "settings.gradle.kts",
        'plugins { id("com.acme") version "1.0" }',
        "pkg:maven/com.acme/com.acme.gradle.plugin@1.0",
    ),
    ("build.gradle.kts", 'api("com.acme", "bad", "1.0")', JAR),
    ("build.gradle.kts", 'api("com.acme:bad") {\n version { strictly("1.0") } }', JAR),
    ("libs.versions.toml", '[libraries]\na = {module = "com.acme:bad", version = "[1.0]"}', JAR),
    ("setup.py", "setup(install_requires=['bad @ https://x.test/bad-1.0-py3-none-any.whl'])", PY),
    ("build.sbt", 'libraryDependencies += "com.acme" % "bad" % "1.0" % Test', JAR),
    ("ivy.xml", '<ivy-module><dependency org="com.acme" name="bad" rev="1.0"/></ivy-module>', JAR),
    ("extensions.xml", f"<extensions><extension>{EXTENSION}</extension></extensions>", JAR),
    ("deps.edn", '{:deps {com.acme/bad {:mvn/version "1.0"}}}', JAR),
    ("project.clj", '(defproject app "0.1" :dependencies [[com.acme/bad "1.0"]])', JAR),
]


def found_in(folder, files):
    for name, text in files.items():
        (folder / name).parent.mkdir(exist_ok=True)
        (folder / name).write_bytes(text.encode())
    found = search([folder])
    return {str(pin.release) for it in found.holdings for pin in it.pins}, found.unread


@pytest.mark.parametrize(("name", "text", "release"), PINNED)
def test_a_version_that_is_written_out_is_found_and_no_other(tmp_path, name, text, release):
    assert found_in(tmp_path, {name: text}) == ({release}, [])


def test_a_subprojects_version_comes_from_the_builds_properties(tmp_path):
    files = {"settings.gradle": "", "gradle.properties": "badVersion=1.0\n"}
    files["app/build.gradle"] = 'api "com.acme:bad:$badVersion"'
    assert found_in(tmp_path, files) == ({JAR}, [])


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("setup.py", "setup(install_requires=[f'bad=={V}'])"),
        ("setup.py", "setup(install_requires=['bad==' + V])"),
        ("setup.py", "python_bad = '==1.0'\nsetup(install_requires=['bad' + python_bad])"),
        ("setup.py", "print 'bad==1.0'"),
        ("build.gradle", 'api "com.acme:bad:${versionOf(1)}"'),
        ("build.gradle", 'api "com.acme:bad:" + v'),
        ("tox.ini", "[testenv]\ndeps = bad=={env:V:1.0}"),
        ("libs.versions.toml", "[libraries"),
        ("app.asar", "packages"),
    ],
)
def test_what_is_computed_or_cannot_be_parsed_is_unread(tmp_path, name, text):
    _, unread = found_in(tmp_path, {name: text, "requirements.txt": "good==1.0"})
    assert [it.path.name for it in unread] == [name]


def test_the_exit_code_follows_such_a_file(cluster, tmp_path):
    cluster.publish(wheel(tmp_path, "good"), wheel(tmp_path, "bad"))
    (project := tmp_path / "project").mkdir()
    (project / "requirements.txt").write_text("good==1.0\n")
    (project / "setup.py").write_text("setup(install_requires=['bad==1.0'])\n")
    cluster.keel("check", project)
    cluster.revoke(PY)
    assert "setup.py" in cluster.keel("check", project, code=3).output
