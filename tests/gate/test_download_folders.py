"""What the gate asks about a folder while Go or Maven downloads into it."""

import pytest

from keelmirror.gate import marks
from keelmirror.gate.folders import Folders
from keelmirror.toolchains.scan.unpacked import unpacked_in

POM = "<project><groupId>org.example</groupId><artifactId>a</artifactId></project>"
PLACES = {
    "golang": ("cache/download/example.test/a/@v", "v1.0.0.mod", marks.BESIDE_GOS_FILES),
    "maven": ("repository/org/example/a/1", "a-1.pom", marks.BESIDE_MAVENS_FILES),
}


@pytest.mark.parametrize("ecosystem", PLACES)
def test_it_asks_again_only_for_files_that_the_agent_judges(tmp_path, ecosystem):
    place, name, aside = PLACES[ecosystem]
    (folder := tmp_path / place).mkdir(parents=True)
    folders, questions = Folders(lambda: None), []

    def count():
        folders.answers([(ecosystem, str(folder))], lambda keys: questions.append(keys) or [{}])
        return len(questions)

    assert count() == 1
    for end in aside:
        (folder / (end[1:] if end.startswith("/") else name + end)).write_text("x")
    assert (count(), [*unpacked_in(ecosystem, str(folder), 0)]) == (1, [])
    (folder / name).write_text(POM)
    assert (count(), count(), len([*unpacked_in(ecosystem, str(folder), 0)])) == (2, 2, 1)
    (folder / "new.tmp").write_text(POM)
    (folder / "new.tmp").replace(folder / name)
    assert count() == 3
