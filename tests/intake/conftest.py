import sys
from contextlib import ExitStack, closing
from functools import cached_property
from itertools import count

import pytest

from keelmirror.catalog.store import Catalog
from keelmirror.intake.signs import setting_name
from keelmirror.verify.seals import FEED_SETTINGS
from tests.support.agent import RunningAgent
from tests.support.cluster import eventually, running_cluster
from tests.support.tools import VENV, js_path
from tests.support.upstream import running_upstream

JSON = "application/vnd.pypi.simple.v1+json"


class Site:
    """A cluster with an intake node, and the upstream that it takes from."""

    def __init__(self, cluster, upstream):
        self.cluster, self.upstream, self.keel = cluster, upstream, cluster.keel
        self._numbers = count()

    @cached_property
    def agent(self):
        return RunningAgent(self.cluster)

    def folder(self):
        (folder := self.cluster.base / f"work-{next(self._numbers)}").mkdir()
        return folder

    def fetch(self, *targets, code=0, **options):
        """The result, with `files` as contents by name."""
        folder = self.folder()
        result = self.keel("fetch", "--json", "--to", folder, *targets, code=code, **options)
        result.files = {path.name: path.read_bytes() for path in folder.iterdir()}
        return result

    def state(self, target):
        return self.fetch(target, code=None).json.get("error", "allowed")

    def becomes(self, target, state):
        eventually(lambda: self.state(target) == state, what=f"{target} is {state}")

    def warnings(self):
        return "\n".join(self.cluster.status()["warnings"])

    def warns(self, text):
        eventually(lambda: text in self.warnings(), what=f"a warning of {text}")

    def saves_mark(self, name):
        """Wait for one of intake's own marks, which it saves beside its answers."""
        with closing(Catalog(self.cluster.data("intake-0") / "catalog")) as catalog:
            eventually(lambda: catalog.view().setting(FEED_SETTINGS, name), what="intake's mark")

    def saves_sign(self, sign):
        self.saves_mark(setting_name(f"{self.upstream.url}/simple", sign))

    def listing(self, project):
        answer = self.agent.get(f"/pypi/simple/{project}/", Accept=JSON)
        assert answer.status == 200, answer
        return {file["filename"]: file for file in answer.json["files"]}

    def python(self, installer, *arguments, run=(), **options):
        """Install into a new folder, which is returned."""
        folder = self.folder()
        uv = [VENV / "bin/uv", "pip", "install", "--python", sys.executable]
        command = uv if installer == "uv" else [sys.executable, "-m", "pip", "install"]
        self.keel("run", *run, "--", *command, "--target", folder, *arguments, **options)
        return folder

    def npm(self, folder, *arguments, run=(), **options):
        env = {"PATH": js_path(self.cluster.base / "js"), "HOME": str(folder)}
        return self.keel("run", *run, "--", "npm", *arguments, cwd=folder, env=env, **options)


def _start(stack, folders, **options):
    upstream = stack.enter_context(running_upstream(folders.mktemp("upstream")))
    options = upstream.options | {"refresh": 1} | options
    if feed := options.get("feed"):
        options["feed"] = [upstream.url + path for path in feed.split()]
    return Site(stack.enter_context(running_cluster(folders.mktemp("keel"), **options)), upstream)


@pytest.fixture
def make_site(tmp_path_factory):
    with ExitStack() as stack:
        yield lambda **options: _start(stack, tmp_path_factory, **options)


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    """For tests that use names of their own. It never refreshes, so requests can be counted."""
    with ExitStack() as stack:
        reserved = ["pypi/Corp_", "npm/@corp/"]
        yield _start(stack, tmp_path_factory, refresh=3600, reserve=reserved)


@pytest.fixture
def upstream(site):
    yield site.upstream
    site.upstream.twists.clear()
    site.upstream.html = False


@pytest.fixture
def team(tmp_path):
    """A private index."""
    with running_upstream(tmp_path / "team") as index:
        yield index
