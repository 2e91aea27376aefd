"""Without a verdict, keel runs nothing new, and deletes and kills nothing of the user's."""

import json
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from keelmirror.gate.saved_names import saved_names
from tests.installers.test_any_command import shell
from tests.installers.test_other_sites import FETCH, maker
from tests.installers.test_trigger import SETUP
from tests.support.cluster import eventually
from tests.support.nodes import Js
from tests.support.packages import tar_bytes
from tests.support.paths import MAX_AGE, REASON, Trial
from tests.support.pythons import sha256

__all__ = ["maker"]
GIT = "git -c user.name=a -c user.email=a@example.test"


@pytest.fixture
def trial(make_cluster, tmp_path):
    trial = Trial(make_cluster(mirrors=1, workers=1, signers=1, max_age=MAX_AGE), tmp_path, "npm")
    with trial.stack:
        yield trial


def lay(project, name):
    (folder := project / "node_modules" / name).mkdir(parents=True)
    (project / "package.json").write_text("{}")
    (folder / "package.json").write_text(json.dumps({"name": name, "version": "1.0.0"}))
    (folder / "index.js").write_text("console.log('it ran')\n")
    return folder


def end_outage(trial):
    trial.cluster.start(*trial.cluster.names("authority"))
    eventually(lambda: not trial.keel("run", "--no-gate", "--", "true", code=None).returncode)


def test_what_is_copied_in_an_outage_stays_and_runs_only_after_a_verdict(trial):
    js, bad, good = Js(trial, "npm"), trial.name, f"{trial.name}-good"
    for name in (bad, good):
        js.publish(name)
        lay(trial.project / "saved", name)
    trial.plain("sh", "-ec", f"cd saved; git init -q; git add .; {GIT} commit -qm a; tar cf ../t .")
    trial.start_agent()
    trial.revoke()
    trial.go_stale()
    ways = {
        "cp": "cp -a saved/node_modules cp",
        "tar": "tar -C tar -xf t ./node_modules",
        "git": "git clone -q saved git",
        "mv": "mv moved/node_modules mv",
        "python": f"""{sys.executable} -c 'import shutil; shutil.copytree("saved", "python", dirs_exist_ok=True)'""",  # noqa: E501
    }
    shutil.copytree(trial.project / "saved", trial.project / "moved")

    def load(way, name, code):
        return trial.run("node", "-e", f"require('./{way}/node_modules/{name}')", code=code)

    def check(way):
        (trial.project / way).mkdir()
        start = ("sh", "-ec") if way == "cp" else (*trial.cluster.program, "run", "--", "sh", "-ec")
        script = f"{SETUP}; " * (way == "cp") + ways[way] + "; /bin/true"
        assert "stale" in trial.plain(*start, script, code=0 if way == "cp" else 4).stderr
        assert all(
            (trial.project / way / f"node_modules/{it}/index.js").exists() for it in (bad, good)
        )

    with ThreadPoolExecutor() as threads:
        list(threads.map(check, ways))
        trial.keel("agent", "--stop")
        (trial.project / "tar").rename(trial.project / "renamed")
        places = [*ways.keys() - {"tar"}, "renamed"]
        for result in threads.map(lambda it: load(it, bad, 4), places):
            assert "it ran" not in result.stdout
    assert not (trial.home / "taken-out").exists()
    assert trial.run("git", "-C", "git", "status", "--short").stdout == ""
    end_outage(trial)
    assert "it ran" in load("cp", good, 0).stdout
    eventually(lambda: not [*trial.home.glob("run/unjudged/*")])
    trial.go_stale()
    assert "it ran" in load("git", good, 0).stdout
    assert REASON in load("git", bad, 3).stderr


def test_a_copy_is_noted_also_if_its_launcher_is_killed(trial):
    lay(trial.project / "saved", "dep")
    trial.start_agent()
    trial.go_stale()
    script = "cp -a saved copy; kill -KILL $(cut -d' ' -f5 /proc/$PPID/stat)"
    trial.run("sh", "-c", script, code=-9)
    eventually(lambda: [*trial.home.glob("run/unjudged/[0-9]*")])
    assert not trial.run("node", "-e", "require('./copy/node_modules/dep')", code=4).stdout


def test_an_outage_leaves_what_a_script_has_used_renamed_back_or_given_other_modes(trial):
    js = Js(trial, "npm")
    js.publish()
    lay(trial.project / "old", js.name), lay(trial.project / "saved", js.name)
    trial.plain("tar", "-C", "saved", "-cf", "t", ".")
    use = f"""node -e 'require("./{{}}/node_modules/{js.name}")'""".format
    with shell(trial) as run:
        assert run(f"mkdir new; tar -C new -xf t; {use('new')}") == (0, "it ran\nended 0\n")
        trial.go_stale()
        for step in (
            "mv old/node_modules old/away; mv old/away old/node_modules",
            "chown -R $(id -u) .",
            "find . -type f -exec chmod g+w {} +; chmod -R g+w .",
        ):
            assert run(f"{step}; {use('new')} && {use('old')}")[0] == 0, step
        assert run(f"tar -C old -xf t; chmod -R g+w .; {use('old')}")[0]


def test_in_an_outage_a_shell_kills_no_program_for_reading_its_own_fixture(trial):
    folder = lay(trial.project / "test", "dep")
    history = f"""git init -qb main; {GIT} commit -qm a --allow-empty; git checkout -qb work
        git add test; {GIT} commit -qm b; echo >> {folder}/index.js; {GIT} commit -qam c
        git checkout -q main; {GIT} commit -qm d --allow-empty; git checkout -q work"""
    trial.plain("sh", "-ec", history)
    trial.start_agent()
    trial.go_stale()
    result = trial.plain("sh", "-ec", f"{SETUP}; {GIT} rebase -q main; git status --short")
    assert result.stdout == "" and (folder / "index.js").read_text().endswith("\n\n")
    lay(trial.folder / "fixture", "dep")
    trial.plain("tar", "-C", "../fixture", "-cf", "t", ".")
    own = "import tarfile as it; it.open('t').extractall('o'); open('o/node_modules/dep/index.js')"
    result = trial.plain("sh", "-c", f'{SETUP}; {sys.executable} -c "{own}"; exit $?', code=1)
    assert "stale" in result.stderr and (trial.project / "o/node_modules/dep/index.js").exists()


def test_in_an_outage_a_download_is_not_loaded_as_a_module(trial, maker):
    pages = {"m.py": "print('it ran')", "m.js": "console.log('it ran')", "d.json": "[1]"}
    for name, text in (pages | {"s.txt": "#!/bin/sh\necho it ran\n"}).items():
        (trial.dist / name).write_text(text)
    trial.start_agent()
    trial.go_stale()
    python = sys.executable
    uses = {
        "m.py": f"{python} -m m",
        "m.js": """node -e 'require("./m.js")'""",
        "s.txt": "chmod +x s.txt; ./s.txt",
    }
    for name, use in uses.items():
        for line in (f"curl -fsSO {maker}/{name}; {use}", use):
            assert "it ran" not in trial.run("sh", "-ec", line, code=4).stdout, line
    ordinary = f"""curl -fsSO {maker}/d.json; {python} -m json.tool --compact d.json; cat m.py
        echo 'print(2)' >own.py; {python} -c 'import own'"""
    assert trial.run("sh", "-ec", ordinary).stdout == "[1]\nprint('it ran')2\n"
    end_outage(trial)
    trial.cluster.revoke(f"sha256:{sha256(trial.dist / 'm.js')}", reason=REASON)
    assert trial.run("sh", "-ec", uses["m.py"]).stdout == "it ran\n"
    assert REASON in trial.run("sh", "-ec", uses["m.js"], code=3).stderr


def test_in_an_outage_own_files_are_not_taken_for_downloads(trial, maker):
    (trial.dist / "long").write_text("x" * 2_000_000)
    (trial.dist / "health").write_text("ok\n")
    (trial.dist / "tool").write_text("echo it ran\n")
    trial.start_agent()
    trial.go_stale()
    # curl opens the pipe once it has its answer, which is too long for it to end before `wc`.
    beside = f"""mkfifo out; curl -fsS {maker}/long -o out >/dev/null & exec 3<out
        echo 'echo own work' >own.sh; wc -c <&3; wait; sh own.sh"""
    assert trial.run("sh", "-ec", beside).stdout == "2000000\nown work\n"
    assert trial.run("sh", "own.sh").stdout == "own work\n"
    same = f"curl -fsS {maker}/health | cat; echo ok >status; read it <status; echo $it"
    assert trial.run("sh", "-ec", same).stdout == "ok\nok\n"
    assert not trial.run("sh", "-ec", f"curl -fsSO {maker}/tool; . ./tool", code=4).stdout


@pytest.mark.parametrize(
    ("line", "name", "is_saved"),
    [
        ("curl -fsSLof https://a.test/b", "f", True),
        ("curl --output bin/f https://a.test/b", "f", True),
        ("curl -O https://a.test/b.sh?c=d/e#f", "b.sh", True),
        ("curl -OJ https://a.test/b", "any", True),
        ("curl -O https://a.test/{b,c}.sh", "c.sh", True),
        ("wget https://a.test/b%20c?d=e", "b c?d=e.1", True),
        ("wget --output-document=f https://a.test/b", "f", True),
        ("wget -qi list", "any", True),
        ("aria2c https://a.test/b", "any", True),
        ("curl -s -w %{http_code} -o /dev/null https://a.test/b", "own.sh", False),
        ("wget -q https://a.test/b", "b.sh", False),
    ],
)
def test_which_names_a_downloader_may_save(line, name, is_saved):
    names = saved_names(line.split())
    assert (not names or bool(names.fullmatch(name))) == is_saved


def test_in_an_outage_downloads_are_kept_and_read_but_do_not_run(trial, maker):
    plain, ran = trial.serve(trial.dist), f"{trial.name} ran"
    refused = [
        'text=$(curl -fsS {url}/{own}); sh -c "$text"',
        "curl -fsS --noproxy '*' --cacert ../../certificate {url}/{own} | sh",
        "curl -fsS -o f {url}/{own}; sh f",
        "curl -fsS -o f {url}/{own}; . ./f",
        "curl -fsS -o f {url}/{own}; cp f g; sh < g",
        "curl -fsS -o f {url}/{own}; bash -o pipefail -c "
        "'(echo touch up; until [ -e up ]; do sleep .1; done; cat f) | sh'",
        "curl -fsS -o f.txt {url}/{own}; sh f.txt",
        "curl -fsS -o f.txt {url}/{own}; sh -e < f.txt",
        "{fetch} {url}/{own} f; sh f",
        "{fetch} {plain}/{own} f; sh f",
        "{fetch} {url}/{own}.packed f; tar xf f; sh tool",
    ]
    ordinary = [
        "curl -fsS {url}/{own} | cat",
        "curl -fsS -o data.txt {url}/{own}; read line < data.txt; echo $line",
        "curl -fsS -o f {url}/{own}; cat f",
        "curl -fsS -o f {url}/{own}; sleep .1; echo 'echo {ran} by itself' > own; sh own; . ./own",
    ]
    trial.start_agent()
    trial.go_stale()

    def check(at, line):
        (folder := trial.project / str(at)).mkdir()
        (trial.dist / str(at)).write_text(script := f"echo {ran} # {at}\n")
        (trial.dist / f"{at}.packed").write_bytes(tar_bytes({"tool": f"{script}#"}))
        words = line.format(url=maker, plain=plain, own=at, fetch=FETCH, ran=ran)
        result = trial.run("sh", "-ec", words, cwd=folder, code=0 if line in ordinary else 4)
        assert (ran in result.stdout) == (line in ordinary), line

    with ThreadPoolExecutor(4) as threads:
        list(threads.map(check, range(100), refused + ordinary))
    trial.keel("agent", "--stop")
    assert ran not in trial.run("sh", "2/f", code=4).stdout
    end_outage(trial)
    trial.cluster.revoke(f"sha256:{sha256(trial.dist / '2')}", reason=REASON)
    assert ran in trial.run("sh", "3/f").stdout
    assert REASON in trial.run("sh", "2/f", code=3).stderr


def test_a_shell_reads_its_own_files_at_once_when_the_mirror_falls_silent(make_cluster, tmp_path):
    trial = Trial(make_cluster(mirrors=1), tmp_path)

    def seconds():
        began = time.monotonic()
        trial.run("bash", "-c", "for i in $(seq 150); do echo $$ $i >f; read it <f; done")
        return time.monotonic() - began

    with trial.stack:
        trial.start_agent()
        usual = seconds()
        trial.cluster.pause("mirror-0")
        silent = seconds()
        trial.cluster.resume("mirror-0")
    assert silent < usual + 30, f"it took {silent:.0f} s, and {usual:.0f} s with the mirror"
