"""Reading requirement files and Python lockfiles."""

import json
from contextlib import suppress

import pytest
import tomli_w
from hypothesis import given, settings
from hypothesis import strategies as st

from keelmirror.errors import KeelError
from keelmirror.toolchains.installers.command_line import Words
from keelmirror.toolchains.pypi.scan.requirements import WantedPackages
from keelmirror.toolchains.search import search

HASH = "ab" * 32


def pins(path):
    """What a check finds, where it can read everything."""
    survey = search([path])
    assert survey.unread == []
    return [pin for holding in survey.holdings for pin in holding.pins]


def releases(pins):
    return sorted(str(pin.release) for pin in pins)


def installing(path):
    wanted = WantedPackages()
    wanted.add_file(path, path.parent, {})
    return [pin for holding in wanted.holdings for pin in holding.pins]


@pytest.mark.parametrize(
    "line",
    [
        "acme-tools==1.0",
        "  Acme.Tools [fast, x] == 1.0 ; python_version > '3'  # why",
        "ACME_tools (==1.0)",
        "acme-tools===1.0",
        "acme-tools>=0.5,==1.0",
        "acme-tools==1.0,<2",
        "# a comment that ends in \\\nacme-tools\\\n==1.0",
        f"acme-tools==1.0 \\\r\n\t--hash=sha256:{HASH.upper()} \\\r\n    --hash sha256:{HASH}\r\n",
        f"acme-tools==1.0 \\  \n  --hash=sha256:{HASH}",
        "acme-tools @ https://example.test/a/acme_tools-1.0-py3-none-any.whl ; os_name == 'a'",
        f"https://example.test/acme_tools-1.0.tar.gz#sha256={HASH}",
        "-r more/inner.txt\n--no-binary :all:\n-e .",
        "-c more/inner.txt\n-r more/inner.txt",
        "-r more/inner.txt\n-c more/inner.txt",
        "--pre --no-index -rmore/inner.txt",
        "-f more --no-index -r more/inner.txt",
        "--requirem more/inner.txt",
        "\x0cacme-tools==1.0 --global-option=x\r",
        "--requirement='more/inner.txt'",
    ],
)
def test_each_spelling_of_a_pin_is_the_same_release(tmp_path, line):
    (tmp_path / "more").mkdir()
    (tmp_path / "more/inner.txt").write_text("acme-tools==1.0\n-r ../r.txt")
    (tmp_path / "r.txt").write_bytes(line.encode())
    for read in (pins, installing):
        assert releases(read(tmp_path / "r.txt")) == ["pkg:pypi/acme-tools@1.0"]


def test_a_check_counts_constraints_and_ranges_which_an_install_leaves_to_the_resolver(tmp_path):
    (tmp_path / "limits.txt").write_text("limited==2")
    (path := tmp_path / "r.txt").write_text("-c limits.txt\nother>=1\nthird==1.*")
    assert releases(pins(path)) == ["pkg:pypi/limited@2", "pkg:pypi/other", "pkg:pypi/third"]
    assert installing(path) == []


def test_includes_are_followed_to_any_depth(tmp_path):
    for depth in range(1500):
        (tmp_path / f"{depth}.list").write_text(f"-{'rc'[depth % 2]} {depth + 1}.list")
    (tmp_path / "1500.list").write_text("a==1\n-r 0.list")
    (path := tmp_path / "r.txt").write_text("-r 0.list")
    assert releases(pins(path)) == ["pkg:pypi/a@1"]


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16-le", "utf-16-be", "utf-32-le", "latin-1"])
def test_the_encodings_that_pip_accepts_are_read(tmp_path, encoding):
    start = "# -*- coding: latin-1 -*-\r\n" if encoding == "latin-1" else "\ufeff"
    (path := tmp_path / "r.txt").write_bytes(f"{start}# café\r\na==1\r\n".encode(encoding))
    assert releases(pins(path)) == releases(installing(path)) == ["pkg:pypi/a@1"]


@pytest.mark.parametrize(
    ("line", "cause"),
    [
        ("b==", "not a requirement"),
        ("b=1.0", "not a requirement"),
        ("b==1.0 c==2.0", "not a requirement"),
        ("b==${UNSET_VARIABLE}", "not a requirement"),
        ("<html>not found</html>", "not a requirement"),
        ("version https://git-lfs.github.com/spec/v1", "not a requirement"),
        ("b==1 --hash=sha256:abab", "cut short"),
        ("--include more.txt", "not an option"),
        ("-r https://user:secret@a.test/base.txt", "'-r https://a.test/base.txt' names a URL"),
        ("-c http://a.test/limits.txt", "names a URL"),
        ("-c gone.txt", "No such file"),
        ("./b-1.0-py3-none-any.whl", "not there"),
        ("b @ https://a.test/latest", "neither its version nor its hash"),
    ],
)
def test_a_line_that_cannot_be_read_is_reported_and_hides_no_other(tmp_path, line, cause):
    (path := tmp_path / "r.txt").write_text(f"{line}\na==1\n")
    survey = search([path])
    (unread,) = survey.unread
    assert cause in unread.cause
    assert "pkg:pypi/a@1" in releases(survey.holdings[0].pins)


UV = 'version = 1\nrequires-python = ">=3.11"\n'
UV_A = '[[package]]\nname = "a"\nversion = "1"\nsource = {registry = "https://a.test"}\n'


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("uv.lock", UV + UV_A),
        ("pylock.dev.toml", 'lock-version = "1.0"\n[[packages]]\nname = "a"\nversion = "1"'),
        ("pdm.lock", '[metadata]\nlock_version = "4.5"\n[[package]]\nname = "a"\nversion = "1"'),
        ("Pipfile.lock", json.dumps({"_meta": {}, "develop": {"A": {"version": "==1"}}})),
        ("Pipfile", '[packages]\na = {version = "==1"}'),
        ("pyproject.toml", '[project.optional-dependencies]\nx = ["a==1"]'),
        ("pyproject.toml", '[dependency-groups]\nx = ["a==1", {include-group = "y"}]'),
        ("pyproject.toml", '[tool.poetry.dependencies]\npython = "^3"\na = "1"'),
    ],
)
def test_each_kind_of_file_gives_its_pins(tmp_path, name, text):
    (tmp_path / name).write_text(text)
    assert releases(pins(tmp_path / name)) == releases(pins(tmp_path)) == ["pkg:pypi/a@1"]


@pytest.mark.parametrize(
    ("name", "text"),
    [
        *((name, "") for name in ("uv.lock", "poetry.lock", "pylock.toml", "Pipfile.lock")),
        ("uv.lock", "version = 1\n"),
        ("uv.lock", UV + UV_A + 'dependencies = [{name = "b"}]'),
        ("poetry.lock", '[[package]]\nname = "a"\nversion = "1"\n'),
        ("poetry.lock", "[metadata]\n"),
        ("pylock.toml", 'lock-version = "1.0"\n'),
        ("pylock.toml", 'lock-version = "1.0"\n[[packages]]\nname = "a"\n'),
        ("Pipfile.lock", "{}"),
    ],
)
def test_a_lockfile_that_is_empty_or_cut_is_unread(tmp_path, name, text):
    (path := tmp_path / name).write_text(text)
    assert [each.path for each in search([path]).unread] == [path]


def test_a_lockfile_that_ends_before_what_its_project_needs_is_unread(tmp_path):
    (path := tmp_path / "uv.lock").write_text(UV + UV_A)
    (tmp_path / "pyproject.toml").write_text('[project]\nname = "a"\ndependencies = ["B>1"]')
    assert "no entry for 'b'" in search([path]).unread[0].cause


def test_an_old_poetry_lockfile_has_its_hashes_apart(tmp_path):
    lock = {
        "package": [
            {"name": "Acme", "version": "1"},
            {"name": "own", "version": "1", "source": {"type": "git", "url": "https://a.test"}},
        ],
        "metadata": {"files": {"Acme": [{"file": "acme-1.tar.gz", "hash": f"sha256:{HASH}"}]}},
    }
    (tmp_path / "poetry.lock").write_text(tomli_w.dumps(lock))
    (pin,) = pins(tmp_path / "poetry.lock")
    assert (str(pin.release), pin.digests) == ("pkg:pypi/acme@1", (bytes.fromhex(HASH),))


KEYS = st.sampled_from(
    ["version", "lock-version", "metadata", "package", "packages", "name", "source", "url", "path"]
)
VALUES = st.recursive(
    st.sampled_from([1, "1", "a", "file:a", "", True]),
    lambda inner: st.lists(inner, max_size=2) | st.dictionaries(KEYS, inner),
)


@settings(derandomize=True, deadline=None, max_examples=200)
@given(st.dictionaries(KEYS, VALUES), st.text("-rce=@[];#\\\n a1.:/'\0file$"))
def test_any_document_is_read_or_gets_a_clear_error(tmp_path_factory, lock, text):
    folder = tmp_path_factory.mktemp("any")
    for name, content in [("uv.lock", tomli_w.dumps(lock)), ("r.txt", text)]:
        (folder / name).write_text(content)
        survey = search([folder / name])
        assert survey.holdings or survey.unread
        with suppress(KeelError):
            installing(folder / name)


def test_a_command_line_is_split_as_installers_split_it():
    arguments = ["run", "-qUra", "--cache-dir", "x", "--with=b", "tool", "--cache-dir", "y"]
    words = Words(arguments, {"-r", "--cache-dir", "--with"}, stop_at=2)
    assert (words.plain, words.values("-r", "--with")) == (["run", "tool"], ["a", "b"])
    assert words.has("-U")
    rewritten = words.rewritten(["--cache-dir"], ["-v"])
    assert rewritten == ["run", "-qUra", "--with=b", "-v", "tool", "--cache-dir", "y"]
