"""An archive gets the answer of its unpacked folder."""

import io
import json
import shutil
import tarfile
import tempfile

import pytest
import pyzstd

from keelmirror.toolchains.scan import scratch
from keelmirror.toolchains.search import search
from tests.ecosystems.test_by_content import LAYER, LOCK
from tests.ecosystems.test_search import JS, METADATA, PACKAGE, PY, SITE, found, names, write
from tests.support.packages import tar_bytes, zip_bytes

GO, JAVA = "pkg:golang/a.test/bad@v1.0.0", "pkg:maven/a/bad@1.0"
JAR = zip_bytes({"META-INF/maven/a/bad/pom.properties": "version=1.0"})
WAR = zip_bytes({"WEB-INF/lib/x.jar": JAR})
TREES = {
    "egg-info": ({f"{SITE}/bad-1.0-py3.9.egg-info/PKG-INFO": METADATA}, PY),
    "sdist": ({"wheels/a.tar.gz": tar_bytes({"bad-1.0/PKG-INFO": METADATA})}, PY),
    "tarball": ({"wheels/a.tgz": tar_bytes({"package/package.json": PACKAGE})}, JS),
    "project": ({"app/package.json": '{"name": "app"}', "app/package-lock.json": LOCK}, JS),
    "store": ({"store/v3/files/00/ff-index.json": PACKAGE}, JS),
    "vendor": ({"src/vendor/modules.txt": "# a.test/bad v1.0.0\n## explicit\na.test/bad\n"}, GO),
    "modules": ({"mod/cache/download/x": "", "mod/a.test/bad@v1.0.0/a.go": ""}, GO),
    "war": ({"srv/app.war": WAR}, JAVA),
    "ear": ({"srv/app.ear": zip_bytes({"site.war": WAR})}, JAVA),
}


@pytest.fixture(autouse=True)
def temporary(tmp_path_factory, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(folder := tmp_path_factory.mktemp("scratch")))
    yield folder
    assert not list(folder.iterdir())


def layer(path, *members):
    """Each member is a name, a type, and its content or its target."""
    with tarfile.open(path, "w") as archive:
        for name, kind, text in members:
            header = tarfile.TarInfo(name)
            header.type = kind
            if kind == tarfile.REGTYPE:
                header.size = len(text)
            else:
                header.linkname = text
            archive.addfile(header, io.BytesIO(text.encode()))
    return path


@pytest.mark.parametrize("form", ["gztar", "zip"])
@pytest.mark.parametrize("tree", TREES)
def test_an_archive_has_the_packages_of_its_folder(tmp_path, tree, form):
    files, release = TREES[tree]
    folder = write(tmp_path / "root", files)
    shutil.make_archive(tmp_path / "image/layer", form, folder)
    for given in (folder, tmp_path / "image", *(tmp_path / "image").iterdir()):
        survey = search([given])  # npm would install a tarball with app/package.json as `app`
        assert (set(found(survey)) - {"pkg:npm/app"}, survey.unread) == ({release}, [])


@pytest.mark.parametrize(
    ("kind", "target"),
    [(tarfile.LNKTYPE, "store/00"), (tarfile.SYMTYPE, "/store/00"), (tarfile.REGTYPE, PACKAGE)],
)
def test_links_and_second_copies_count_and_whiteouts_do_not(tmp_path, kind, target):
    place = "app/node_modules/bad/package.json"
    first = [(place, tarfile.REGTYPE, json.dumps({"name": "bad", "version": "2.0.0"}))]
    path = layer(
        tmp_path / "layer",
        ("store/00", tarfile.REGTYPE, PACKAGE),
        ("app/.wh.yarn.lock", tarfile.REGTYPE, ""),
        *(first if kind == tarfile.REGTYPE else ()),
        (place, kind, target),
    )
    survey = search([path])
    assert JS in found(survey) and survey.unread == []


def test_nothing_outside_the_scratch_folder_is_written_or_judged(tmp_path):
    outside = write(tmp_path / "outside", {"requirements.txt": "bad==1.0"})
    path = layer(
        tmp_path / "layer",
        ("absolute", tarfile.SYMTYPE, str(outside)),
        ("relative", tarfile.SYMTYPE, "../" * 20 + str(outside)),
        ("hard/requirements.txt", tarfile.LNKTYPE, f"{outside}/requirements.txt"),
        ("app/requirements.txt", tarfile.REGTYPE, f"-r {outside}/requirements.txt"),
        *((f"{it}/new", tarfile.REGTYPE, "") for it in ("absolute", "relative", outside, "..")),
    )
    survey = search([path])
    assert found(survey) == [] and survey.unread
    assert [it.name for it in outside.iterdir()] == ["requirements.txt"]


@pytest.mark.parametrize("fault", ["cut", "deep", "large", "garbled"])
def test_what_is_not_read_to_its_end_is_unread(tmp_path, monkeypatch, fault):
    data = LAYER[:-6] if fault == "cut" else LAYER
    for _ in range(scratch.MAX_DEPTH if fault == "deep" else 0):
        data = tar_bytes({"inner": data})
    if fault == "large":
        monkeypatch.setattr(scratch, "MAX_RATIO", 0)
        monkeypatch.setattr(scratch, "UNPACKED_ALLOWANCE", 10)
    if fault == "garbled":
        data = tar_bytes({"wheels/bad-1.0-py3-none-any.whl": ""})
    survey = search([write(tmp_path, {"layer": data, "requirements.txt": "sound==1"})])
    assert set(names(survey.unread, tmp_path)) == {"layer"}


@pytest.mark.parametrize("made", [True, False])
def test_a_relative_link_starts_where_it_really_lies(tmp_path, made):
    path = layer(
        tmp_path / "layer",
        *([("usr/lib", tarfile.DIRTYPE, "")] if made else ()),  # or by an earlier layer
        ("usr/store/00", tarfile.REGTYPE, PACKAGE),
        ("lib", tarfile.SYMTYPE, "usr/lib"),
        ("lib/node_modules/bad/package.json", tarfile.SYMTYPE, "../../../store/00"),
    )
    survey = search([path])
    assert (found(survey), survey.unread) == ([JS], [])


@pytest.mark.parametrize("by_links", [False, True])
def test_very_deep_folders_are_unread_and_hide_nothing(tmp_path, by_links):
    members = [("a/" * level, tarfile.DIRTYPE, "") for level in range(1, 1200)]
    if by_links:
        members = [("0", tarfile.DIRTYPE, "")]
        for number in range(12):
            deeper = f"{number}/{'a/' * 100}"
            members += [(deeper, tarfile.DIRTYPE, ""), (f"{number + 1}", tarfile.SYMTYPE, deeper)]
    path = layer(tmp_path / "layer", *members, ("requirements.txt", tarfile.REGTYPE, "bad==1.0"))
    survey = search([path])
    assert found(survey) == [PY] and "folders deep" in survey.unread[0].cause


@pytest.mark.parametrize(
    "start", [b"", b"P*M\x18\4\0\0\0size", b"_*M\x18\0\0\0\0"], ids=["zstd", "pzstd", "other"]
)
@pytest.mark.parametrize("name", ["log.zst", "log.zstd", "layer.tar.zst", "data.zarr/c/0/0"])
def test_zstandard_is_told_by_what_is_in_it(tmp_path, name, start):
    plain = layer(tmp_path / "plain", ("requirements.txt", tarfile.REGTYPE, "bad==1.0"))
    packed = pyzstd.compress(plain.read_bytes())

    def survey_of(kind, content):
        files = {name: start + content, "requirements.txt": "sound==1"}
        return search([write(tmp_path / kind, files)])

    data, whole = survey_of("data", pyzstd.compress(b"1,2\n" * 999)), survey_of("whole", packed)
    assert not data.unread and not whole.unread
    assert PY in found(whole) and PY not in found(data)
    assert survey_of("cut", pyzstd.compress(plain.read_bytes()[:1024]) + packed[:-9]).unread
    assert survey_of("garbled", packed[:4] + bytes(20)).unread


@pytest.mark.parametrize("place", ["m2/a/app/1.0", "files-2.1/a/app/1.0/0123"])
def test_the_jars_inside_a_repositorys_jar_count(tmp_path, place):
    pom = "<project><groupId>a</groupId><artifactId>app</artifactId></project>"
    survey = search([write(tmp_path, {f"{place}/app-1.0.war": WAR, f"{place}/app-1.0.pom": pom})])
    assert {JAVA, "pkg:maven/a/app@1.0"} <= set(found(survey)) and not survey.unread


@pytest.mark.parametrize("place", ["m2/a/app/1.0", "files-2.1/a/app/1.0/0123"])
def test_any_archive_inside_a_repositorys_jar_counts(tmp_path, place):
    pom = "<project><groupId>a</groupId><artifactId>app</artifactId></project>"
    inside = {"a.ZIP": WAR, "b.tgz": tar_bytes({"package/package.json": PACKAGE}), "c.zip": "data"}
    files = {f"{place}/app-1.0.jar": zip_bytes(inside), f"{place}/app-1.0.pom": pom}
    survey = search([write(tmp_path, files)])
    assert {JAVA, JS, "pkg:maven/a/app@1.0"} <= set(found(survey)) and not survey.unread
