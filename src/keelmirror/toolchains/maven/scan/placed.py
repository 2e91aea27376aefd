"""Which artifact a file is by its place, since a jar need not say."""

from contextlib import suppress
from pathlib import Path

from keelmirror.ecosystems.maven.paths import file_named, release_of
from keelmirror.ecosystems.pins import READ_ERRORS
from keelmirror.ecosystems.targets import Target
from keelmirror.toolchains.maven.scan.projects import read_project


def artifact_at(path: Path) -> Target | None:
    """In Gradle's cache, or in a repository, where the POM beside it gives the group."""
    *above, artifact, version, name = "", "", "", *path.parts
    if above[-3:-2] == ["files-2.1"]:  # GROUP/NAME/VERSION/SHA1/FILE
        release = release_of(above[-2], above[-1], artifact)
        return release and (file_named(release.project, artifact, name) or release)
    if name.startswith(f"{artifact}-"):
        for pom in path.parent.glob("*.pom"):
            with suppress(*READ_ERRORS):
                return file_named(f"{read_project(pom).own.group}/{artifact}", version, name)
    return None


def way_round(file: Target) -> str:
    """For a Maven project that needs a stopped file."""
    group, _, name = file.project.partition("/")
    names = f"<groupId>{group}</groupId><artifactId>{name}</artifactId>"
    rule = (
        f"<dependencies><dependency>{names}<version>VERSION</version></dependency></dependencies>"
    )
    return (
        f"add `<dependencyManagement>{rule}</dependencyManagement>` to pom.xml with a good VERSION."
        " If it is a parent or a BOM, or a plug-in needs it, change the version of what names it"
    )
