"""`bench compare install` runs from start to end, and takes no wrong tree for a right one."""

import os
import re
import sys
from pathlib import Path

from tests.support.cluster import clean_environment, run
from tests.support.samples import list_samples
from tests.support.upstream import running_upstream

OF_SAMPLES = """
from bench.compare import installing, projects, real_projects
projects.NPM_PACKAGES["small"], projects.WHEELS["small"] = "express@5.1.0", "flask"
real_projects.SOURCES["furo"] = real_projects.Source("npm", "app@1.0.0", locked_on="2026-01-01")
installing.install()
"""


def test_installs_are_compared_only_while_every_tree_is_right(tmp_path):
    def compare(*words, **options):
        usual = "--size small --rounds 1 --cores 64 --round-trip 2 --no-settle"
        command = [sys.executable, "-c", OF_SAMPLES, *usual.split(), "--data", tmp_path, *words]
        return run(command, cwd=Path(__file__).parents[2], env=env, **options)

    with running_upstream(tmp_path / "upstream") as upstream:
        list_samples(upstream)
        upstream.add_npm("app", dependencies={"express": "5.1.0"})
        env = {name: it for name, it in clean_environment().items() if not name.startswith("PIP_")}
        env |= {"npm_config_registry": f"{upstream.url}/npm/", "HOME": str(tmp_path)}
        env |= {"PIP_INDEX_URL": f"{upstream.url}/simple", "PIP_CONFIG_FILE": os.devnull}
        rows = compare("--against=npm", "--against=uv").stdout.splitlines()[-4:]
        last_line = compare("--real=furo", "--wrapped").stdout.splitlines()[-1]
    shares = r"[\d.]+ cold [\d.]+ warm"
    assert re.fullmatch(f"tuning: keel install {shares}, keel run {shares}", last_line)
    ways = [[cell.strip() for cell in row.split("|")[1:3]] for row in rows]
    assert ways == [["npm", "npm"], ["npm", "keel install"], ["uv", "uv"], ["uv", "keel install"]]
    other = tmp_path / "other"
    install = f'"{sys.executable}" -m keelmirror "$@" --no-agent'
    other.write_text(f"#!/bin/sh\n{install} && rm node_modules/express/index.js\n")
    other.chmod(0o755)
    assert "express/index.js" in compare("--against=npm", "--other", other, code=1).stderr
    failed = compare("--real=furo", "--other", other, code=1)
    assert failed.stdout.splitlines()[-1] == "tuning: FAILED furo"
