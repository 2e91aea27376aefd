"""Go's rules for paths, versions and zips, and what `keel check` reads."""

import random
import subprocess
import sys
import zipfile
from itertools import pairwise

import pytest

from keelmirror.ecosystems.archives import files_from
from keelmirror.ecosystems.golang import GOLANG
from keelmirror.ecosystems.golang.modfiles import parse_mod
from keelmirror.ecosystems.golang.paths import escape, matches, release_of, unescape
from keelmirror.errors import Rejected
from keelmirror.toolchains.search import search
from tests.support.golang import PSEUDO, module_zip, write

LIB = "example.test/lib"


def test_versions_are_ordered_and_spelled_as_go_and_advisories_have_them():
    ascending = [PSEUDO, "0.1.0", "v1.0.0-2", "v1.0.0-10", "v1.0.0-rc.1", "v1.0.0", "1.10.0"]
    ascending += ["v2.0.0+incompatible"]
    assert all(a < b for a, b in pairwise(map(GOLANG.version_order, ascending)))
    assert GOLANG.release_id("2.0.0") == GOLANG.release_id("v2.0.0+incompatible")
    assert not any(map(GOLANG.is_exact, ["latest", "v1", "v1.2", "master", "v01.0.0"]))
    fitting = "a.b@v1.0.0 a.b/v2@v2.0.0 a.b@v3.0.0+incompatible gopkg.in/y.v3@v3.0.1 a.b/C@v0.1.0"
    assert all(release_of(*it.split("@")) for it in fitting.split())
    others = "a.b@v2.0.0 a.b/v2@v3.0.0 a.b/v1@v1.0.0 a.b@1.0.0 ab@v1.0.0 A.b@v1.0.0 a.b/..@v1.0.0"
    assert not any(release_of(*it.split("@")) for it in others.split())
    assert matches("*.corp.test,a.b/c/", "x.corp.test/y") and matches("x,a.b/c/", "a.b/c/d")
    assert not any(matches(it, "a.b/cd/e") for it in ("", "a.b/c", "a.b/cd/e/f", "*e"))


@pytest.mark.parametrize(
    ("version", "names", "cause"),
    [
        ("v2.0.0", ["a.go"], "major version"),
        ("v1.0.0", ["../a.go"], "no file named"),
        ("v1.0.0", ["aux.go"], "no file named"),
        ("v1.0.0", ["a:b.go"], "no file named"),
        ("v1.0.0", ["a/b.go", "A/c.go"], "two letter cases"),
        ("v1.0.0", ["s.go", "\u017f.go"], "two letter cases"),
        ("v1.0.0", ["\u03c3.go", "\u03c2.go"], "two letter cases"),
        ("v1.0.0", ["a", "a/c.go"], "twice"),
        ("v1.0.0", ["sub/go.mod"], "only a go.mod at the top"),
        ("v1.0.0", ["LICENSE"], "limit of 16 MiB"),
    ],
)
def test_a_zip_that_go_would_not_unpack_is_rejected(tmp_path, version, names, cause):
    files = {it: bytes(17 << 20) if it == "LICENSE" else "" for it in names}
    with pytest.raises(Rejected, match=cause):
        files_from(module_zip(tmp_path, LIB, version, files))


def test_a_zip_is_told_by_its_content_and_brings_its_go_mod(tmp_path):
    made = module_zip(tmp_path, LIB, "v1.0.0", {"é.go": "", "docs/": ""})
    with pytest.raises(Rejected, match=r"it holds pkg:golang/example\.test/lib@v1\.0\.0"):
        files_from(made := made.rename(tmp_path / "v1.1.0.zip"))
    (archive, _), (part, content) = files_from(made := made.rename(tmp_path / "lib.zip"))
    assert (archive.entry.filename, part.entry.filename) == ("v1.0.0.zip", "v1.0.0.mod")
    assert content == f"module {LIB}\n".encode()
    with zipfile.ZipFile(made, "a") as more:
        more.writestr("other.test/x@v1.0.0/a.go", "")
    with pytest.raises(Rejected, match="is not in"):
        files_from(made)


def test_any_layout_of_a_go_mod_says_the_same():
    chance = random.Random(1)
    for _ in range(300):
        paths = ("a.b/" + "".join(chance.choices("aZ.-", k=3)) + "x" for _ in range(4))
        requires = [(it, f"v1.{at}.0") for at, it in enumerate(paths)]
        lines = []
        for path, version in requires:
            assert unescape(escape(path)) == path and escape(path).islower()
            quote, end = chance.choice(['"', "", "`"]), chance.choice(["", "// )", " // indirect"])
            words = f"{quote}{path}{quote}{chance.choice([' ', chr(9)])}{version}{end}"
            lines.append(chance.choice([f"require {words}", f"require(\n\n{words}\n) // x"]))
        lines.insert(chance.randrange(5), "retract [v1.0.0, v1.1.0]\nrequire ()\ngodebug a=b")
        assert parse_mod("\n".join(lines)).requires == requires


@pytest.mark.parametrize("garble", [str, lambda it: "\ufeff" + it.replace("\n", "\r\n\r\n")])
def test_a_search_finds_what_each_file_selects(tmp_path, garble):
    texts = {
        "go.work": "go 1.22\nuse ./a\nuse ./b\nreplace x.y/r => x.y/work v1.0.0\n",
        "a/go.mod": "module x.y/a\ngo 1.22\nrequire x.y/m v1.9.0\nrequire x.y/r v1.0.0\n"
        "require x.y/b v1.0.0\nreplace x.y/r v1.0.0 => ../r\n",
        "b/go.mod": "module x.y/b\ngo 1.22\nrequire x.y/m v1.10.0\n",
        "old/go.mod": "module x.y/old\n",
        "old/go.sum": "x.y/s v1.0.0 h1:a=\nx.y/s v1.1.0 h1:a=\nx.y/g v1.0.0/go.mod h1:a=\n",
        "old/vendor/modules.txt": "# x.y/v v1.0.0 => x.y/f v1.2.0\n## explicit\nx.y/v\n"
        "# x.y/unused v1.0.0\n## explicit\n# x.y/l v1.0.0 => ./l\nx.y/l\n",
        "bad/go.sum": "<<<<<<< HEAD\n",
    }
    for name, text in texts.items():
        write(tmp_path / name, garble(text))

    def found(name):
        pins = (pin for it in search([tmp_path / name]).holdings for pin in it.pins)
        return {f"{it.release.project[4:]} {it.filenames[0]}" for it in pins}

    assert found("go.work") == {"m v1.10.0.zip", "work v1.0.0.zip"}
    assert found("a/go.mod") == {"m v1.9.0.zip", "b v1.0.0.zip"}
    assert found("old/go.mod") == {"s v1.1.0.zip"}
    assert found("old/go.sum") == {"s v1.0.0.zip", "s v1.1.0.zip", "g v1.0.0.mod"}
    assert found("old/vendor") == found("old/vendor/modules.txt") == {"f v1.2.0.zip"}
    assert [it.cause[:6] for it in search([tmp_path]).unread] == ["line 1"]


def test_a_read_only_module_is_erased_by_any_user():
    program = """
import os, tempfile
from pathlib import Path
from keelmirror.agent.caches import trash
if os.geteuid() == 0:
    os.setuid(65534)
with tempfile.TemporaryDirectory(dir="/tmp") as root:
    (deep := Path(root, "lib@v1.0.0/a/b")).mkdir(parents=True)
    (deep / "a.go").touch()
    for folder in (deep, *deep.parents[:2]):
        folder.chmod(0o555)
    trash.discard(Path(root), [deep.parents[1]])
    trash.empty_trash(Path(root))
    print(*(it.name for it in Path(root).rglob("*")))
"""
    assert subprocess.check_output([sys.executable, "-c", program], text=True) == "trash\n"
