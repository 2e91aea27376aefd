"""Maven's names, versions and POMs."""

import random
import time

import pytest

from keelmirror.ecosystems.documents import parse_xml
from keelmirror.ecosystems.maven import MAVEN
from keelmirror.ecosystems.maven.paths import file_at, path_of
from keelmirror.ecosystems.maven.pom import Model, read_pom
from keelmirror.errors import UsageError
from keelmirror.toolchains.scan.target_lists import read_line
from tests.support import maven
from tests.support.cluster import run

PIECES = ["0", "1", "2", "10", "00", "a", "b", "m", "alpha", "RC", "cr", "ga", "Final", "sp", "jre"]


def test_versions_are_ordered_as_by_maven_itself():
    chance = random.Random(1)

    def version(start):
        count = chance.randrange(4)
        marks = chance.choices([".", ".", "-", "-", "", "..", "-."], k=count)
        rest = chance.choices([*PIECES, "SNAPSHOT", "release", "_x"], k=count)
        return start + "".join(map("".join, zip(marks, rest, strict=True)))

    starts = [version(chance.choice(PIECES)) for _ in range(1500)]
    versions = [version(start) for start in starts for _ in range(3)]
    library = next(maven.home("mvn").glob("lib/maven-artifact*.jar"))
    main = "org.apache.maven.artifact.versioning.ComparableVersion"
    said = run([maven.java(), "-cp", library, main, *versions]).stdout
    compared = [line.split() for line in said.splitlines() if line.startswith(" ")]
    assert len(compared) == len(versions) - 1
    for one, sign, other in compared:
        first, second = MAVEN.version_order(one), MAVEN.version_order(other)
        assert sign == ("<" if first < second else ">" if first > second else "=="), (one, other)


@pytest.mark.parametrize(
    "text", ["org.x:Lib_2.13:1.0", "pkg:maven/org.x/Lib_2.13@1.0", "org.x:Lib_2.13 1.0"]
)
def test_an_artifact_is_named_as_people_paste_it(text):
    assert list(map(str, read_line(text))) == ["pkg:maven/org.x/Lib_2.13@1.0"]


@pytest.mark.parametrize("text", ["g:a:[1,2)", "g:a:1.+", "g:a:LATEST", "g:a:", "pkg:maven/a@1"])
def test_what_is_no_one_version_of_an_artifact_is_an_error(text):
    with pytest.raises(UsageError):
        read_line(text)


@pytest.mark.parametrize(
    ("path", "version"),
    [
        ("org/x/a-b/1.0/a-b-1.0.jar", "1.0"),
        ("org/x/a/1.0-rc1/a-1.0-rc1-linux-x86_64.tar.gz", "1.0-rc1"),
        ("x/a/1-SNAPSHOT/a-1-SNAPSHOT.pom", "1-SNAPSHOT"),
        ("x/a/1-SNAPSHOT/a-1-20240102.030405-12-tests.jar", "1-20240102.030405-12"),
        ("x/c++/1.0 beta/c++-1.0 beta.3ds", "1.0 beta"),
        ("x/a/1.0/a-1.0-dependencies.lock", "1.0"),
        ("x/a/main-SNAPSHOT/a-main-4be1c07a93-1.jar", "main-SNAPSHOT"),
        ("x/a/main-SNAPSHOT/a-main-v1.2-g4be1c07-12.pom", "main-SNAPSHOT"),
        ("x/a/1.0/a-1.0.jar.lock", None),
        ("x/a/1.0/a-1.0.1a.jar", None),
        ("x/a/1.0/a-1.0.1.jar", None),
        ("x/a/1.0/b-1.0.jar", None),
        ("org.x/a/1.0/a-1.0.jar", None),
        ("x/../1.0/..-1.0.jar", None),
        ("a/1.0/a-1.0.jar", None),
    ],
)
def test_a_path_names_one_file_and_a_file_one_path(path, version):
    file = file_at(path.split("/"))
    assert (file and (file.version, path_of(file))) == (version and (version, path))


def test_xml_may_declare_plain_text():
    assert parse_xml(b'<!DOCTYPE a [<!ENTITY o "&#248;">]><a>S&o;ren</a>').text == "S\xf8ren"
    for value, uses in (("<b/>", 1), ("e" * 10_000, 10_000)):
        with pytest.raises(ValueError, match="plain text"):
            parse_xml(f'<!DOCTYPE a [<!ENTITY e "{value}">]><a>{"&e;" * uses}</a>')


def test_xml_reads_no_other_file_and_expands_no_entity(tmp_path):
    (secret := tmp_path / "secret").write_text('<!ENTITY e "secret">')
    assert not parse_xml(f'<!DOCTYPE a SYSTEM "{secret.as_uri()}"><a>&e;</a>').text
    for text in (
        f'<!DOCTYPE a [<!ENTITY e SYSTEM "{secret.as_uri()}">]><a>&e;</a>',
        '<!DOCTYPE a [<!ENTITY e "ee"><!ENTITY f "&e;&e;">]><a>&f;</a>',
        "<a>" * 1000 + "</a>" * 1000,
        '<?xml version="1.0" encoding="nonsense"?><a/>',
    ):
        with pytest.raises(ValueError):
            parse_xml(text.encode())


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16", "latin-1"])
def test_a_pom_is_read_as_leniently_as_by_maven(encoding):
    text = maven.pom("lib:\r\n 1.0 ", "<name>Bj\xf8rn &oslash;</name>").replace(
        "<project>", '\r\n<project xmlns="http://maven.apache.org/POM/4.0.0">'
    )
    assert str(read_pom(text.encode(encoding)).own.release) == "pkg:maven/org.example/lib@1.0"


def test_properties_that_name_each_other_stay_small():
    doubling = "".join(f"<p{n}>{f'${{p{n + 1}}}' * 500}</p{n}>" for n in range(50))
    pom = read_pom(maven.pom("lib:${p0}", f"<properties>{doubling}</properties>").encode())
    before = time.process_time()
    assert Model([pom]).own.release is None and time.process_time() - before < 5
