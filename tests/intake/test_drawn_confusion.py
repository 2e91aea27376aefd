"""Drawn sources, faults and uploads of a stranger, with the installer alone as the judge."""

import json
import os
import random
import subprocess
import sys
import time
from contextlib import ExitStack

import pytest

from tests.intake.conftest import _start
from tests.intake.test_pages_of_links import link
from tests.intake.test_vendors import with_vendor
from tests.support.tools import VENV, js_path
from tests.support.upstream import Said, running_upstream

FAULTS = {
    "none": lambda it: it,
    "slow": lambda it: time.sleep(0.3) or it,
    "503": lambda _: Said(503),
    "404": lambda _: Said(404),
}


@pytest.fixture(scope="module")
def sources(tmp_path_factory):
    """A cluster, its named upstream, and an index that it knows nothing of."""
    with ExitStack() as stack:
        site = _start(stack, tmp_path_factory, refresh=3600)
        named, other = (
            stack.enter_context(running_upstream(tmp_path_factory.mktemp(it))) for it in "ab"
        )
        for index in (site.upstream, named):
            index.add_python("six"), index.add_npm("ms")
        with_vendor(site, named)
        yield site, named, other


def whose(site, installer, name, words, *, keel):
    folder = site.folder()
    (folder / "package.json").write_text(json.dumps({"private": True}))
    env = {"HOME": str(folder), "PATH": js_path(site.cluster.base / "js"), "UV_HTTP_RETRIES": "0"}
    env |= {"PIP_CONFIG_FILE": os.devnull, "PIP_DISABLE_PIP_VERSION_CHECK": "1"}
    command = {
        "pip": [sys.executable, "-m", "pip", "install", "--retries=0", "--target=out"],
        "uv": [VENV / "bin/uv", "pip", "install", "--python", sys.executable, "--target=out"],
        "npm": ["npm", "install", "--fetch-retries=0", "--no-audit", "--no-update-notifier"],
    }[installer] + [*words, name]
    if keel:
        site.keel("run", "--", *command, cwd=folder, env=env, code=None)
    else:
        subprocess.run(command, cwd=folder, env=env, capture_output=True, timeout=300)
    return "".join(it.read_text() for it in folder.glob("[no]*/**/whose"))


@pytest.mark.parametrize("seed", range(30))
def test_a_stranger_never_takes_the_companys_place(sources, seed):
    (site, named, other), draw, name = sources, random.Random(seed), f"drawn{seed}"
    public, installer = site.upstream, ("pip", "uv", "npm")[seed % 3]
    place = draw.choice(["named", "index", "index", *["page"] * (installer != "npm")])
    team, is_hashed = named if place == "named" else other, draw.random() < 0.5

    def add(index, version, owner):
        if installer == "npm":
            return index.add_npm(name, version, files={"whose": owner})
        listed = {} if is_hashed or index is public else {"hashes": {}}
        return index.add_python(name, version, files={"whose": owner}, listed=listed)

    ours = [add(team, it, "company") for it in ("2.0.0", "3.0.0")]
    uploads = {"1.0.0": "stranger", "99.0.0": "stranger"}
    uploads |= {it: draw.choice(["stranger", "company"]) for it in ("2.0.0", "3.0.0")}
    uploads = dict(sorted(draw.sample(sorted(uploads.items()), draw.randint(1, 4))))
    for version, owner in uploads.items():
        add(public, version, owner)
    if installer == "npm":
        words, alone = [f"--registry={team.url}/npm/"], [f"--registry={public.url}/npm/"]
    else:
        first, second = (f"{it.url}/simple" for it in draw.sample([public, team], 2))
        words, alone = ["-i", first, "--extra-index-url", second], ["-i", f"{public.url}/simple"]
        if place == "page":
            link(team, f"/{name}-wheels/", ours)
            words = [*alone, "-f", f"{team.url}/{name}-wheels/"]
        if installer == "uv":
            words.append(f"--index-strategy={draw.choice(['first-index', 'unsafe-best-match'])}")
    if draw.random() < 0.5:  # which leaves the public one in the cache
        assert whose(site, installer, name, alone, keel=True) != "stranger" or place != "named"
    faults = draw.choices([*FAULTS], [3, 2, 1, 1], k=2)
    for index, fault in zip((public, team), faults, strict=True):
        index.twists[f".*{name}\\b.*"] = FAULTS[fault]
    case = installer, place, is_hashed, uploads, words, faults
    for _ in range(1 + ({*faults} != {"none"})):  # during the faults, and after them
        if whose(site, installer, name, words, keel=True) == "stranger":
            assert place != "named", case
            assert whose(site, installer, name, words, keel=False) == "stranger", case
        for index in (public, team):
            index.twists.pop(f".*{name}\\b.*", None)
    if place == "named" and "company" not in uploads.values():
        assert whose(site, installer, name, words, keel=True) == "company", case
