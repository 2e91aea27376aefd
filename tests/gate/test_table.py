"""Programs apply the gate's verdicts themselves, and come to just what the judge would say."""

import json
import os
import random
import shutil
import sys

import pytest

from keelmirror.gate import bytecode, marks
from tests.gate.test_loop import ORDINARY, Gated, gated

__all__ = ["gated"]

SEED = int(os.environ.get("SEED") or 1)
# A program gets the table after its first few calls, which Python's own start makes.
SETTLED = "import os, time; time.sleep(.05)\n"


@pytest.fixture
def built(tmp_path):
    return Gated("built", tmp_path.resolve())


def test_the_calls_that_wait_do_not_grow_with_the_files(built):
    code = """if True:
        for at in range(2000):
            os.mkdir(f"good/{at}")
            open(f"good/{at}/part", "w").close()
            os.rename(f"good/{at}/part", f"good/{at}/file")
        time.sleep(.05)
        for at in range(2000):
            open(f"good/{at}/file").close(), os.close(os.open("good/code", os.O_RDWR))
    """
    built.python(SETTLED + code)
    assert int(built.asked("paused")[0]) < 500


def test_each_open_has_the_outcome_that_its_real_path_and_its_bytes_call_for(gated):
    """Amid the program's own changes, each of which counts at once."""
    code = f"""if True:
        import random
        rng, folders, denied = random.Random({SEED}), ["good", "bad", "bad/deep"], 0
        def is_stopped(real):
            while real := real.rpartition("/")[0]:
                if os.path.exists(real + "/STOPPED"):
                    return True
        for step in range({int(os.environ.get("ROUNDS") or 30_000) // 10}):
            folder, other, name = rng.choice(folders), rng.choice(folders), rng.choice("abc")
            try:
                match rng.randrange(40):
                    case 0 | 1:
                        os.mkdir(new := f"{{folder}}/{{name}}{{'x' * rng.choice([1, 200])}}")
                        folders.append(new)
                    case 2 | 3 | 4 | 5:
                        with open(f"{{folder}}/{{name}}", "w") as file:
                            file.write(rng.choice(["", "text", "PK fine", "PK STOPPED"]))
                    case 6:
                        os.symlink(os.path.abspath(other + "/a"), f"{{folder}}/{{name}}")
                    case 7:
                        os.symlink(os.path.abspath(other), link := f"link{{step}}")
                        folders.append(link)
                    case 8 if folder.count("/") > 1:
                        os.rename(folder, new := f"{{other}}/{{step}}")
                        folders[folders.index(folder)] = new
                    case 9 if folder.count("/") > 1:
                        open("mark", "w").close(), os.rename("mark", folder + "/STOPPED")
                above = os.open(folder, os.O_PATH)
            except OSError:
                continue
            path = f"{{folder}}/{{name}}"
            if os.path.isfile(path):
                wanted = is_stopped(os.path.realpath(path)) or os.path.getsize(path) == 10
                path, at = rng.choice([(path, None), (os.path.abspath(path), None), (name, above)])
                try:
                    os.close(os.open(path, rng.choice([os.O_RDONLY, os.O_RDWR]), dir_fd=at))
                    assert not wanted, (step, path)
                except PermissionError:
                    assert wanted, (step, path)
                    denied += 1
            os.close(above)
        print(denied, len(os.listdir("/proc/self/fd")))
    """
    denied, descriptors = map(int, gated.python(SETTLED + code).stdout.split())
    assert denied > 20 and descriptors == 4


@pytest.mark.parametrize(
    ("mark", "writes"),
    [
        ("good/package.json", ["good/package.json"]),
        ("crate/Cargo.toml", ["crate/Cargo.toml", "crate/lib/code"]),
        ("plain/STOPPED", ["plain/lib/code", "plain/STOPPED"]),
        ("hashes/STOPPED", ["hashes/lib/code", "hashes/STOPPED"]),  # not all are, so it is no store
    ],
)
def test_what_is_written_over_a_folder_in_use_counts_at_once(gated, mark, writes):
    """What was there before is written by a call that neither the filter nor the library sees."""
    code = f"""if True:
        mark, libc = {mark!r}, __import__("ctypes").CDLL(None)
        os.makedirs(folder := os.path.dirname(mark) + "/lib")
        for at in range(20 * mark.startswith("hashes")):
            open(f"hashes/{{at:0126}}", "w").close()
        for _ in range(10):
            open(mark, "w").close(), open(code := folder + "/code", "w").close()
            if mark.endswith("STOPPED"):
                os.unlink(mark)
            time.sleep(.05)
            for _ in range(20):
                open(code).close()
            for it in {writes}:
                fd = libc.creat(it.encode(), 0) if os.path.exists(it) else os.open(it, 0o101)
                os.write(fd, b"STOPPED"), os.close(fd)
            try:
                print(open(code).name)
            except PermissionError:
                print("denied")
    """
    assert gated.python(SETTLED + code).stdout.split() == ["denied"] * 10


NAMES = (
    *("node_modules", "node_modules", ".pnpm", ".store", ".pnpm-config", "package", "@scope", "a"),
    *("a@1.0.0", "a@1@@@1", "m@v1.0.0", "@v", "cache", "download", ".fingerprint", "bin", "v10"),
    *("a-1.dist-info", "a-1.egg-info", "a-1.egg", "EGG-INFO", "info", "__pycache__", "tmp", ".a"),
)
FILES = (
    *("package.json", ".corepack", "PKG-INFO", ".cargo-ok", ".cargo-checksum.json", "modules.txt"),
    *("a.pom", ".yarn-integrity", ".modules.yaml", "repodata_record.json", "a.pyc", "a.py", "b.js"),
)


def test_the_judge_is_asked_about_each_folder_that_it_could_take_for_anything(built):
    rng, folders = random.Random(SEED), [built.folder]
    for _ in range(600):
        (folder := rng.choice(folders[-8:] + folders[:40]) / rng.choice(NAMES)).mkdir(exist_ok=True)
        folders += [folder] * (folder not in folders and len(folder.parts) < 16)
        (folder / "code").touch()
        if not os.path.lexists(file := folder / rng.choice(FILES * 2 + ("link.py",))):
            file.symlink_to("/etc/passwd") if file.name == "link.py" else file.touch()
    built.env["GATE_MARKS"] = "1"
    built.python(SETTLED + f"for it in {[*map(str, folders[1:])]}: open(it + '/code').close()")
    asked, unasked = {*built.asked("folder")}, 0
    for folder in (it for it in map(str, folders[1:]) if it not in asked):
        assert not marks.ecosystems_in(folder, os.listdir(folder)), folder
        assert not bytecode.may_have_distant_sources(folder), folder
        assert not folder.endswith((".dist-info", ".egg-info", "/EGG-INFO", "/bin", "/v10"))
        unasked += 1
    assert unasked > 30


def test_each_package_that_is_laid_is_told_of_or_found_at_the_end(built):
    """Installers make a package under another name, and then rename it."""
    code = f"""if True:
        import random
        rng, folders = random.Random({SEED}), ["node_modules"]
        os.mkdir("node_modules")
        for step in range(1500):
            modules = [it for it in folders if it.endswith("node_modules")]
            folder = rng.choice(folders[-5:] + modules[:3])
            new = f"{{folder}}/{{rng.choice({NAMES[:8]} + (f'p{{step}}', f'.tmp{{step}}'))}}"
            try:
                if rng.random() < 0.2 and not new.startswith(old := rng.choice(folders[-5:])):
                    os.rename(old, new)
                    folders = [it for it in folders if not f"{{it}}/".startswith(f"{{old}}/")]
                else:
                    os.mkdir(new)
                folders += [new] * (new.count("/") < 9)
            except OSError:
                pass
    """
    built.env["GATE_MARKS"] = "1"
    built.python(SETTLED + code)
    told, target = set(), ""
    for line in (built.folder / "asked").read_text().splitlines():
        kind, _, path = line.partition(" ")
        if kind == "made":
            told.add(target := path)
        elif kind == "within":
            told.add(path)
        elif kind == "moving":
            told |= {target + it[len(path) :] for it in told if it.startswith(f"{path}/")}
    top = f"{built.folder}/node_modules"
    found = {*marks.installed(top)}
    laid = {folder for folder, _, _ in os.walk(top) if marks.is_in_modules(folder)}
    assert laid <= told | found and len(laid - told) > 5, json.dumps([*laid - told - found])


def test_a_verdict_ends_at_its_deadline_though_no_word_of_a_stop_comes(gated):
    gated.env["GATE_LASTS"] = "0.3"
    code = """if True:
        open("good/code").close()
        os.symlink(os.path.abspath("good"), "orders/unheard")
        time.sleep(.4)
        open("good/code").close()
    """
    assert "good/code" in gated.python(SETTLED + code, code=3).stderr


def test_a_stop_reaches_a_program_that_no_longer_waits_for_the_gate(built):
    code = """if True:
        for _ in range(100):
            open("good/code").close()
        os.symlink(os.path.abspath("good"), "orders/stop")
        while os.path.lexists("orders/stop"):
            open("/etc/passwd").close()
        open("good/code").close()
    """
    assert "good/code" in built.python(SETTLED + code, code=3).stderr


@pytest.mark.mounts
def test_an_ordinary_users_program_applies_the_verdicts_too(built):
    code = "[open('good/code').close() for _ in range(2000)]; open('bad/code')"
    assert "bad/code" in built.python(SETTLED + code, before=ORDINARY, code=3).stderr
    assert int(built.asked("paused")[0]) < 500


@pytest.mark.mounts
@pytest.mark.parametrize("change", ["mount(b'bad', b'good', 0, 4096, 0)", "chroot(b'root')"])
def test_another_tree_at_the_same_path_is_judged_as_what_it_is(built, change):
    """The program has the table already, and changes what its paths mean without an exec."""
    other = built.folder / f"root{built.folder}/good"
    shutil.copytree(built.folder / "bad", other)
    code = f"""if True:
        import ctypes
        libc, path, user = ctypes.CDLL(None), os.path.abspath("good/code"), os.getuid()
        for _ in range(100):
            open(path).close()
        assert not libc.unshare(0x10000000 | 0x20000)  # its own users and mounts
        with open("/proc/self/uid_map", "w") as users:
            users.write(f"0 {{user}} 1")
        os.mkdir("root/proc")
        assert not libc.mount(b"/proc", b"root/proc", 0, 4096 | 16384, 0)
        open(path).close()
        assert not libc.{change}
        open(path).close()
    """
    assert "good/code" in built.python(SETTLED + code, code=3).stderr


def test_a_file_that_is_taken_out_while_it_is_judged_is_not_read(gated):
    (gated.folder / "bad/going").touch()
    assert "FileNotFoundError" in gated.python(SETTLED + "open('bad/going')", code=1).stderr


def test_a_program_keeps_its_locks_on_a_file_that_the_judge_is_asked_about(built):
    code = f"""if True:
        import fcntl, subprocess
        fcntl.lockf(held := open("bad/description", "r+"), fcntl.LOCK_EX)
        again = open("bad/description")
        taking = "import fcntl; fcntl.lockf(open('bad/description', 'r+'), 2 | 4)"
        print(subprocess.run([{sys.executable!r}, "-c", taking], capture_output=True).stderr)
    """
    assert "BlockingIOError" in built.python(SETTLED + code).stdout


@pytest.mark.parametrize("adding", ["prctl(22, 2, rules)", "syscall(SECCOMP, 1, 0, rules)"])
def test_a_filter_of_a_programs_own_meets_no_call_that_the_program_has_not_made(built, adding):
    seccomp, readlinkat = {"x86_64": (317, 267), "aarch64": (277, 78)}[os.uname().machine]
    code = f"""if True:
        import ctypes, struct
        libc, SECCOMP = ctypes.CDLL(None), {seccomp}
        killing = (32, 0, 0, 0), (21, 0, 1, {readlinkat}), (6, 0, 0, 1 << 31), (6, 0, 0, 0x7FFF0000)
        code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in killing))
        rules = struct.pack("HP", 4, ctypes.addressof(code))
        assert not libc.prctl(38, *map(ctypes.c_long, (1, 0, 0, 0))) and not libc.{adding}
        open("good/code").close()
        os.execvp("cat", ["cat", *["good/code"] * 20])
    """
    assert built.python(SETTLED + code).stdout == "good/code\n" * 20


DEEP = """if True:
    import subprocess
    def descend():
        for _ in range(25):
            os.mkdir("d" * 200), os.chdir("d" * 200)
    def attempt(name, content=None):
        if content is not None:
            with open(name, "w") as file:
                file.write(content)
        try:
            print(open(name).read())
        except PermissionError:
            print("denied")
"""


def test_ordinary_work_goes_on_beyond_the_longest_path(gated):
    code = """
    descend(), os.mkdir("more"), attempt("more/file", "text")
    assert not os.path.exists(".notes/missing") and subprocess.check_output(["cat", "more/file"])
    """
    result = gated.python(SETTLED + DEEP + code)
    assert (result.stdout, result.stderr) == ("text\n", "")


def test_no_package_is_read_there(gated):
    code = """
    top = os.open(".", os.O_PATH)
    descend(), attempt("archive", "PK\\3\\4")
    os.symlink("archive", "link"), attempt("link")
    os.mkdir("sdist"), open("sdist/PKG-INFO", "w").close(), attempt("sdist/code", "")
    moving = lambda: os.rename("good", "moved", src_dir_fd=top)
    for change in (lambda: os.mkdir("node_modules"), moving):
        try:
            change()
        except PermissionError:
            print("denied")
    os.fchdir(top), os.chdir("bad"), descend(), attempt("code", "")
    """
    result = gated.python(SETTLED + DEEP + code, code=1)
    assert result.stdout.split() == ["denied"] * 6 and "4,095 bytes" in result.stderr
