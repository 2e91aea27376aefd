"""Lists of targets as vendors publish them, and a result for each line."""

import csv
import io
import random

import pytest
from click.testing import CliRunner

from keelmirror.cli import stop
from keelmirror.client.writer import Writer
from keelmirror.errors import UsageError
from keelmirror.toolchains.scan.target_lists import read_targets
from keelmirror.wire.incidents import Bundlers
from tests.options.marker import for_commands
from tests.support.authority import revoke
from tests.support.packages import npm_tarball, wheel

PAD = ["pkg:npm/pad@1.0.1", "pkg:npm/pad@1.0.2"]
JARS = ["pkg:maven/a/b@1.0", "pkg:maven/a/b@1.5"]


def read(tmp_path, text, given=None):
    (tmp_path / "list").write_bytes(text.encode())
    return list(map(str, read_targets(tmp_path / "list", given)))


@pytest.mark.parametrize(
    ("text", "given", "expected"),
    [
        ("pad@1.0.1\npad@1.0.2  # too", None, PAD),
        ("pad@1.0.1, 1.0.2", None, PAD),
        ("pkg:npm/pad@= 1.0.1 || = 1.0.2", None, PAD),
        ("pkg:npm/@a/b@1.0.1,1.0.2", None, ["pkg:npm/%40a/b@1.0.1", "pkg:npm/%40a/b@1.0.2"]),
        ("Some_Lib == 2.0\n@a/b 1.0.0", None, ["pkg:pypi/some-lib@2.0", "pkg:npm/%40a/b@1.0.0"]),
        ("- pad@1.0.1\n  * pkg:npm/pad@1.0.2", None, PAD),
        ("1. pad@1.0.1\n•\tpad@1.0.2", None, PAD),
        ("lib[extra]==1\n- lib [a, b-c] == 2", None, ["pkg:pypi/lib@1", "pkg:pypi/lib@2"]),
        ("lib@2.0", "pypi", ["pkg:pypi/lib@2.0"]),
        ("\ufeffPackage,Version\r\n\r\npad,= 1.0.1 || = 1.0.2\r\n,\r\n", "npm", PAD),
        ('package_name,package_versions,sources\npad,"1.0.1, 1.0.2",someone', "npm", PAD),
        ('name;package_type;versions\npad;npm;"[1.0.1], [1.0.2]"', None, PAD),
        (
            "Ecosystem,Namespace,Name,Version,Seen\nNPM,@a,b,1.0.0,today",
            None,
            ["pkg:npm/%40a/b@1.0.0"],
        ),
        ("Found\tPURL\ntoday\tpkg:npm/pad@1.0.1", None, PAD[:1]),
        ('"pad","1.0.1","1.0.2"', "npm", PAD),
        ("# package,compromised version,fixed version\npad,1.0.1,1.0.2", "npm", PAD[:1]),
        ("#,package,version\n1,pad,1.0.1\n# a remark\n2,pad,1.0.2 # too", "npm", PAD),
        ('ticket,package,version\n"#1",pad,1.0.1\n"#2",pad,1.0.2', "npm", PAD),
        ('name,version,note\npad,1.0.1,"see #12, soon"\n# pad,1.0.2,"was wrong', "npm", PAD[:1]),
        ("# name, version\npad@1.0.1\n# purl\npkg:npm/pad@1.0.2 # too", None, PAD),
        ('name;"affected\nversions";note\npad;1.0.1;"one\n#two\npad;1.0.2;"', "npm", PAD[:1]),
        ("sep=;\nSeptember 2026;;\n;;\nName;Version;Note\nlib;1.1;", "pypi", ["pkg:pypi/lib@1.1"]),
        ("Bad packages\npad@1.0.1\nName,Version\npad,1.0.2", "npm", PAD),
        ("Name,Version\npad,1.0.1\nFixed version,Version,Name\n1.0.3,1.0.2,pad", "npm", PAD),
        ('purl,affected versions\npkg:npm/pad,"1.0.1, 1.0.2"', None, PAD),
        ('purl,affected versions\npkg:npm/pad@1.0.1,"1.0.1, 1.0.2"', None, PAD),
        ("purl,version\npkg:npm/pad@1.0.1,1.0.1\npkg:npm/pad@1.0.2,", None, PAD),
        ("# name,version\npad@1.0.1, 1.0.2", None, PAD),
        ("purl,note\npkg:npm/pad,all of it", None, ["pkg:npm/pad"]),
        ("a:b:1.0, 1.5", None, JARS),
        ("a:b:[1.0], [1.5]", None, JARS),
        ("name;versions\na:b;['1.0', '1.5']", None, JARS),
        ("a:b:2.1-1.0", None, ["pkg:maven/a/b@2.1-1.0"]),
        ("pkg:maven/a/b@1.0-1.5", None, ["pkg:maven/a/b@1.0-1.5"]),
        ("lib==[1, 2, 3]", None, ["pkg:pypi/lib@1", "pkg:pypi/lib@2", "pkg:pypi/lib@3"]),
        ("a:b:Hoxton.RELEASE", None, ["pkg:maven/a/b@Hoxton.RELEASE"]),
        ("a:b:main-SNAPSHOT", None, ["pkg:maven/a/b@main-SNAPSHOT"]),
        ("a:b:1.x-SNAPSHOT", None, ["pkg:maven/a/b@1.x-SNAPSHOT"]),
        ("pkg:maven/a/b@final", None, ["pkg:maven/a/b@final"]),
        ("purl,version\npkg:maven/a/b@final,final", None, ["pkg:maven/a/b@final"]),
    ],
)
def test_each_form_gives_its_versions(tmp_path, text, given, expected):
    assert read(tmp_path, text, given) == expected


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("pad,1.0.1", "pypi or npm or cargo: say which with --ecosystem"),
        ("Package,Version\npad,1.0.1", "say which with --ecosystem"),
        ("Package,Version\n@a/b,", "no list of exact versions"),
        ("Package,Version\n@a/b,1.0.1,1.0.2", "more cells than the header"),
        ("Ecosystem,Name,Version\nrubygems,pad,1.0.1", "unknown ecosystem"),
        ("pad@latest", "no list of exact versions"),
        ("pad[1.0.1]==", "no list of exact versions"),
        ("pad@4", "no list of exact versions"),
        ("pkg:npm/pad@>= 1.0.1", "no list of exact versions"),
        ("pad@1.0.1 - 1.0.5", "no list of exact versions"),
        *(
            (f"a:b:{it}", "no list of exact versions")
            for it in ("[1.0,1.5]", "]1.0, 1.5[", "[1.0,]", "1.0 - 1.5", "1.0 to 1.5", "1.x", "all")
        ),
        *((f"a:b:{it}", "no list of exact versions") for it in ("[r03,r09]", "[,1.5]", "1.x.x")),
        *((f"a:b:{it}", "no list of exact versions") for it in ("1.0-1.5", "1.0..1.5")),
        *(
            (f"lib=={it}", "no list of exact versions")
            for it in ("[1.1,]", "[,1.2]", "[1.1, 1.3]", "]1.1,1.3[", "0.9, [1.1,]", "[1,2],[3,4]")
        ),
        ("pad@1.0.0-1.5.0", "no list of exact versions"),
        ("pkg:maven/a/b@[1.0,1.5]", "no list of exact versions"),
        ('Name,Version\na:b,"[1.0,1.5]"', "no list of exact versions"),
        ("pad", "expected pkg:"),
        ("ticket,package,version\nINC-1,@a/b,1.0.0\n#102,@a/b,1.0.1", "a comment or a row"),
        ("purl,version\npkg:npm/pad@1.0.1,1.0.2", "disagree"),
        ('Name,Version\n@a/b,"1.0.1 #1, 1.0.3"', "goes on after a #"),
        ('Name,Version\n@a/b,"1.0.1 #1, =1.0.3"', "goes on after a #"),
        ('Name,Version\n@a/b,"1.0.1 #1 and v1.0.3"', "goes on after a #"),
        ('purl,note\n"pkg:npm/a@1.0.0 #1, pkg:npm/b",x', "goes on after a #"),
        ("purl,version\npkg:npm/pad,", "no list of exact versions"),
        ("purl,bad versions\npkg:npm/pad,1.0.1", "no list of exact versions"),
        ("Ecosystem;Name;Version\npypi;lib;1,1", "a decimal number"),
        ('Name,Version\n@a/b,"1.0.1', "unexpected end of data"),
    ],
)
def test_what_is_ambiguous_is_named(tmp_path, text, cause):
    with pytest.raises(UsageError, match=f"line {len(text.splitlines())}: .*{cause}"):
        read(tmp_path, text)


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("# library,bad,fixed\nlib,1.0,1.1", "may be a header"),
        ("lib,1.0\nName,Version\nlib,1.1", "above the header"),
        ("September 2026\nName,Version\nlib,1.1", "above the header"),
        ("lib==latest\nName,Version\nlib,1.1", "no list of exact versions"),
    ],
)
def test_a_first_line_that_reads_two_ways_is_named(tmp_path, text, cause):
    with pytest.raises(UsageError, match=f"line 1: .*{cause}"):
        read(tmp_path, text, "pypi")


@pytest.mark.parametrize("seed", range(200))
def test_a_table_gives_its_targets_however_a_spreadsheet_saves_it(tmp_path, seed):
    chance = random.Random(seed)
    notes = ["", "see #12, and", 'said "so"', "two\nlines", "x\n#pad;9.9.9", "vol\xe9", "a;b\tc"]
    rows = [
        {"Package": "pad", "Version": f"1.0.{n}", "Fixed version": "2.0.0"}
        | {"Note": chance.choice(notes), "Ticket": chance.choice(["INC-1", "#102"])}
        for n in range(chance.randrange(1, 6))
    ]
    columns, text = chance.sample(list(rows[0]), 5), io.StringIO(newline="")
    quoting = chance.choice([csv.QUOTE_ALL, csv.QUOTE_MINIMAL])
    writer = csv.DictWriter(text, columns, delimiter=chance.choice(",;\t"), quoting=quoting)
    if chance.random() < 0.5:
        writer.writerows([{columns[0]: "Report 2026"}, {}])
    writer.writeheader()
    writer.writerows([*rows, {}])
    encoding = chance.choice(["utf-8", "utf-8-sig", "utf-16", "cp1252"])
    (path := tmp_path / "list").write_bytes(text.getvalue().encode(encoding))
    bare = columns[0] == "Ticket" and quoting == csv.QUOTE_MINIMAL
    if bare and any(row["Ticket"] == "#102" for row in rows):
        with pytest.raises(UsageError, match="a comment or a row"):
            read_targets(path, "npm")
    else:
        assert [it.version for it in read_targets(path, "npm")] == [it["Version"] for it in rows]


def test_a_target_in_another_encoding_is_named(tmp_path):
    (tmp_path / "list").write_bytes("pkg:pypi/lib@1.0?file_name=\xe9.whl".encode("cp1252"))
    with pytest.raises(UsageError, match="line 1: "):
        read_targets(tmp_path / "list")


@pytest.mark.parametrize("encoding", ["utf-16-le", "utf-16-be", "utf-32-le"])
@pytest.mark.parametrize("text", ["pad@1.0.1\r\npad@1.0.2\r\n", "Name\tVersion\rpad\t1.0.1 1.0.2"])
def test_a_byte_order_mark_gives_the_encoding(tmp_path, text, encoding):
    (tmp_path / "list").write_text(f"\ufeff{text}", encoding)
    assert list(map(str, read_targets(tmp_path / "list", "npm"))) == PAD


def test_every_bad_line_is_named(tmp_path):
    with pytest.raises(UsageError, match=r"line 1: .*\n.*line 3: "):
        read(tmp_path, "a@x\na@1.0.0\nb@y")


@pytest.mark.option("hold --dry-run")
def test_every_line_has_a_result_before_and_after(shared_cluster, tmp_path):
    shared_cluster.publish(npm_tarball(tmp_path, "pasted"))
    absent = [f"pkg:npm/pasted@2.0.{number}" for number in range(40)]
    (tmp_path / "list").write_text("\n".join([*absent, "pasted@1.0.0"]))
    words = "hold", "--from", tmp_path / "list", "--reason", "why"

    said = shared_cluster.keel(*words, "--dry-run", code=5).stdout
    assert "pkg:npm/pasted@1.0.0  would be held" in said
    shared_cluster.keel("fetch", "pkg:npm/pasted@1.0.0", "--to", tmp_path / "out")
    said = shared_cluster.keel(*words, code=5).stdout
    assert all(f"{target}  not in the catalog; nothing changes" in said for target in absent)
    results = shared_cluster.keel(*words, "--json", code=5).json["results"]
    assert results == dict.fromkeys(absent, "unlisted") | {"pkg:npm/pasted@1.0.0": "done"}


@for_commands(["revoke", "hold", "release"], "--ecosystem")
def test_a_table_without_ecosystems_takes_the_given_one(shared_cluster, tmp_path, command):
    shared_cluster.publish(wheel(tmp_path, name := f"table-{command}"))
    words = command, "--from", "-", "--reason", "why", "--json", *["--yes"] * (command == "revoke")
    said = shared_cluster.keel(*words, "--ecosystem", "PyPI", input=f"Name,Version\n{name},1.0")
    assert list(said.json["results"]) == [f"pkg:pypi/{name}@1.0"]


@pytest.mark.parametrize("command", ["revoke", "hold"])
def test_a_stop_and_its_review_name_the_tarballs_that_bundle_it(shared_cluster, tmp_path, command):
    inner, outer = f"inner-{command}", f"outer-{command}"
    bundle = {f"node_modules/{inner}/package.json": f'{{"name": "{inner}", "version": "1.0.0"}}'}
    shared_cluster.publish(npm_tarball(tmp_path, inner), npm_tarball(tmp_path, outer, files=bundle))
    target = f"pkg:npm/{inner}@1.0.0"
    for words in ((command, target, "--reason", "why", "--yes"), ("review", target)):
        assert f"is bundled in pkg:npm/{outer}@1.0.0" in shared_cluster.keel(*words).stdout


def test_pins_are_taken_as_arguments(shared_cluster, tmp_path):
    shared_cluster.publish(npm_tarball(tmp_path, "pinned"), wheel(tmp_path, "pinned"))
    said = shared_cluster.keel("hold", "pinned@1.0.0", "Pinned==1.0", "--reason", "why", "--json")
    assert list(said.json["results"]) == ["pkg:npm/pinned@1.0.0", "pkg:pypi/pinned@1.0"]


def test_a_revocation_is_saved_before_bundlers_are_looked_for(
    shared_cluster, tmp_path, monkeypatch
):
    async def look(config, stopped, timeout):
        async with Writer(config) as writer:
            left.append((await writer.write([revoke(stopped[0])], preview=True)).changed)
        return Bundlers()

    shared_cluster.publish(npm_tarball(tmp_path, "hurried"))
    left = []
    monkeypatch.setattr(stop, "bundlers_of", look)
    monkeypatch.setattr(stop, "load_client_config", lambda to: shared_cluster.admin_config)
    words = ["hurried@1.0.0", "--reason", "why", "--yes"]
    CliRunner().invoke(stop.revoke, words, catch_exceptions=False)
    assert left == [0]
