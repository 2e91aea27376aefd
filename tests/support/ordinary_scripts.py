"""Seeded scripts of the work that people do beside packages, for comparing keel with its absence.

Each step starts in the project, and has a folder of its own for what it makes.
"""

import json
import random
import stat
import sys
from typing import NamedTuple

from tests.support.packages import tar_bytes

GIT = "git -c user.name=a -c user.email=a@example.test"
LOAD = """node -e 'require(process.argv[1])'"""
PYTHON = sys.executable


class Step(NamedTuple):
    line: str
    is_new_code: bool = False  # so it is refused in an outage
    is_once: bool = False


STEPS = [
    Step("cp -a node_modules $d; diff -r node_modules $d/node_modules"),
    Step("cp -r node_modules site $d; find $d -type f | sort | xargs sha256sum"),
    Step("cp -al node_modules $d; rm -r $d/node_modules/*"),
    Step("cp -r site $d/a; mv $d/a $d/b; grep -rc . $d/b | sort"),
    Step("tar cf $d/t node_modules site; tar -C $d -xf $d/t; rm $d/t; stat -c %Y $d/site/*/*.py"),
    Step("tar czf - node_modules | tar -C $d -xzf -"),
    Step("mv node_modules $d/away; mv $d/away node_modules"),
    Step("chmod -R g+w node_modules site; chown -R $(id -u) ."),
    Step("echo '// an edit' >> node_modules/good/index.js"),
    Step(f"{LOAD} good"),
    Step(f"PYTHONPATH=site {PYTHON} -B -c 'import good; print(good.__name__)'"),
    Step("git -C repo checkout -q work; git -C repo status -s; git -C repo checkout -q main"),
    Step(f"cd repo; git checkout -q work; {GIT} rebase -q main; git log --format=%s", is_once=True),
    Step("git clone -qb work repo $d/c; git -C $d/c grep -c ."),
    Step("curl -fsS $SITE/data.json | sort | uniq -c"),
    Step("curl -fsSo $d/data.json $SITE/data.json; wc -c < $d/data.json"),
    Step(f"wget -qO $d/data.json $SITE/data.json; {PYTHON} -m json.tool $d/data.json"),
    Step(f"""{PYTHON} -c 'import sys; print(sys.argv[1])' "$(curl -fsS $SITE/data.json)" """),
    Step("wget -qO- $SITE/data.json | gzip -n > $d/z; zcat $d/z"),
    Step("curl -fsS $SITE/missing"),
    Step("echo 'echo own $1' > $d/own; sh $d/own a; . $d/own; bash -eu < $d/own"),
    Step(f"echo 'assert 0' > $d/test_it.py; {PYTHON} -B -m unittest discover -s $d 2>/dev/null"),
    Step("echo 'int main() { return 7; }' | cc -x c -o $d/it -; $d/it"),
    Step("seq 9999 | head -2; yes | head -1"),
    Step(f"cp -a node_modules $d; {LOAD} ./$d/node_modules/good", is_new_code=True),
    Step("curl -fsSo $d/tool $SITE/tool; sh $d/tool", is_new_code=True),
    Step("wget -qO $d/a $SITE/packed; tar -xOf $d/a | sh; tar -tf $d/a", is_new_code=True),
]


def script(seed, length):
    """Its text and its steps. Each one's output ends with its number and its exit code."""
    chosen, steps = random.Random(seed), []
    while len(steps) < length:
        unused = [it for it in STEPS if it not in steps] or [it for it in STEPS if not it.is_once]
        steps.append(chosen.choice(unused))
    lines = (
        f'd=made{at}; mkdir $d; (set -e; {it.line}); echo "@{at} $?"' for at, it in enumerate(steps)
    )
    return "\n".join(lines), steps


def fill_site(folder):
    (folder / "data.json").write_text(json.dumps({"rows": [1, 2, 2]}, indent=1))
    (folder / "tool").write_text("echo a tool\n")
    (folder / "packed").write_bytes(tar_bytes({"tool": "echo a packed tool\n"}))


REPOSITORY = f"""git init -qb main repo; cd repo; {GIT} commit -qm a --allow-empty
git checkout -qb work; mkdir test; echo '{{}}' > test/package.json; cp -r ../node_modules test
git add .; {GIT} commit -qm b; echo >> test/node_modules/good/index.js; {GIT} commit -qam c
git checkout -q main; {GIT} commit -qm d --allow-empty"""


def files_in(folder):
    paths = (it for it in folder.rglob("*") if ".git" not in it.parts)
    return {
        str(it.relative_to(folder)): (stat.filemode(it.lstat().st_mode), _content(it))
        for it in paths
    }


def _content(path):
    return path.readlink() if path.is_symlink() else path.is_file() and path.read_bytes()
