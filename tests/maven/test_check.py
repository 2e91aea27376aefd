"""`keel check` on the files that hold or name Maven artifacts."""

import hashlib
import shutil

from tests.support import maven
from tests.support.maven import GROUP, Repository, write


def test_it_finds_a_revoked_release_wherever_it_is_named_or_kept(site, name, tmp_path):
    own = Repository(tmp_path / "repository")
    jar, coordinates = own.add(name).with_suffix(".jar"), f"{GROUP}:{name}:1.0.0"
    site.cluster.publish(jar.with_suffix(".pom"), clean := own.add(name, "1.0.1"))
    artifact = f'<sha256 value="{hashlib.sha256(jar.read_bytes()).hexdigest().upper()}"/>'
    component = f'<component group="{GROUP}" name="{name}" version="1.0.0">'
    component += f'<artifact name="{jar.name}">{artifact}</artifact></component>'
    texts = {
        "gradle.lockfile": f"# a comment\n\n{coordinates}=compileClasspath\nempty=\n",
        "verification-metadata.xml": '<?xml version="1.0"?>\n<verification-metadata>\n'
        f"<components>{component}</components></verification-metadata>\n",
        "pom.xml": maven.pom(
            "app:1",
            "<properties><it>1.0.0</it></properties>\n"
            + maven.managing(f"{name}:${{it}}")
            + maven.needing(name),
        ),
    }
    places = [own.folder, jar]
    for file, text in texts.items():
        places.append(write(tmp_path / f"plain-{file}" / file, text).parent)
        places.append(write(tmp_path / "windows" / file, "\ufeff" + text.replace("\n", "\r\n")))
    rebuilt = maven.jar(tmp_path / "rebuilt.jar", maven.stating(name, "1.0.0"))
    cached = tmp_path / f"caches/modules-2/files-2.1/{GROUP}/{name}/1.0.0/0123"
    shaded = maven.stating("app", "1") | maven.stating(name, "1.0.0")
    places += [
        rebuilt,
        maven.jar(cached / jar.name, {"edited": ""}).parents[5],
        shutil.copy(jar, tmp_path / "renamed.jar"),
        maven.jar(tmp_path / "app-1.jar", shaded),
        maven.jar(tmp_path / "app.war", {"WEB-INF/lib/x.jar": jar.read_bytes()}),
        maven.jar(tmp_path / "boot.jar", {"BOOT-INF/lib/x.jar": rebuilt.read_bytes()}),
    ]
    site.keel("check", *places)
    site.cluster.revoke(coordinates, reason="a backdoor")
    for place in places:
        assert "a backdoor" in site.keel("check", "--json", place, code=3).json["reason"], place
    site.keel("check", clean.parent)


def test_what_it_cannot_read_is_not_taken_for_clean(site, tmp_path):
    for file, cause in (
        ("gradle.lockfile", "GROUP:NAME:VERSION"),
        ("verification-metadata.xml", "not valid XML"),
        ("pom.xml", "not valid XML"),
        ("a.jar", "a.jar"),
    ):
        folder = write(tmp_path / f"in-{file}" / file, "garbled").parent
        result = site.keel("check", folder, code=None)
        assert result.returncode and cause in result.stderr, result.output
    assert "empty" in site.keel("check", write(tmp_path / "gradle.lockfile", ""), code=1).stderr


def test_it_finds_every_exact_version_in_a_pom(site, name, tmp_path):
    site.cluster.publish(Repository(tmp_path / "repository").add(name).with_suffix(".pom"))
    plugin, extension = (maven.element(it, f"{name}:1.0.0") for it in ("plugin", "extension"))
    needing = maven.needing(f"{name}:1.0.0")
    parts = [
        f"<build><plugins>{plugin}</plugins></build>",
        f"<build><plugins>{maven.element('plugin', 'other:1', needing)}</plugins></build>",
        f"<build><extensions>{extension}</extensions></build>",
        f"<profiles><profile>{needing}</profile></profiles>",
        maven.needing(f"{name}:[1.0.0]"),
        maven.needing(f"{name}:${{it}}")
        + "<profiles><profile><properties><it>1.0.0</it></properties></profile></profiles>",
    ]
    poms = [
        write(tmp_path / f"app-{at}/pom.xml", maven.pom("app:1", it)) for at, it in enumerate(parts)
    ]
    site.keel("check", *poms)
    site.cluster.revoke(f"{GROUP}:{name}:1.0.0")
    assert len(site.keel("check", "--json", *poms, code=3).json["refusals"]) == len(poms)
