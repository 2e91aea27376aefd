"""Holds if a node refuses, or leaves unused, a data folder that another cluster has written.

After a break-in, or after a trial, an operator runs `keel deploy` again with the same topology,
to have new keys and tokens. The machines still have their data folders, at the same paths. Today
the new nodes take that catalog without a word, and sign it with the new keys. A token that the
old cluster issued then publishes in the new one, where `keel token list` does not show it and
`keel token withdraw` cannot end it.
Control: the token publishes in the old cluster, and is refused by a new one on empty folders.
"""

import os
import re
import shutil
import signal
import subprocess
import time
from contextlib import contextmanager

from lib.product import Client, Lab, free_port, get, require, run_check, wheel

TOKEN = re.compile(r'(?m)^token = ".*"$')


def check(lab: Lab) -> str:
    work = lab.folder()
    urls = {role: f"http://127.0.0.1:{free_port()}" for role in ("authority", "mirror")}
    (work / "topology.toml").write_text("max-age = 10\n" + "".join(
        f'[[node]]\nrole = "{role}"\nname = "{role}"\nurl = "{url}"\ndir = "{work}/data/{role}"\n'
        for role, url in urls.items()
    ))  # fmt: skip

    @contextmanager
    def deployed(name):
        """Gives the operator, and whether the nodes serve."""
        admin = Client(lab, work / name / "admin.toml")
        folders = "--dir", work / name, "--offline", work / f"{name}-vault"
        admin.keel("deploy", work / "topology.toml", *folders).ok("cannot judge: keel deploy")
        nodes = []
        for role in urls:
            config = work / name / "nodes" / role / "node.toml"
            config.write_text(f'marker-dir = "{lab.folder()}"\n{config.read_text()}')
            command = [lab.keel, role, "--config", config]
            nodes.append(subprocess.Popen(command, stderr=subprocess.DEVNULL, start_new_session=True))
        try:
            until, serving = time.monotonic() + 30, False
            while not serving and time.monotonic() < until and nodes[0].poll() is None:
                serving = all(get(f"{url}/healthz")[0] == 200 for url in urls.values())
                time.sleep(0.2)
            yield admin, serving
        finally:
            for node in nodes:
                if node.poll() is None:
                    os.killpg(node.pid, signal.SIGTERM)
                    node.wait(30)

    def old_token_publishes(name):
        token = TOKEN.search((work / "ci.toml").read_text())[0]
        config = work / f"{name}-ci.toml"
        config.write_text(TOKEN.sub(token, (work / name / "admin.toml").read_text()))
        package = wheel(lab.folder(), f"sent-to-{name}", "1.0")
        return Client(lab, config).keel("publish", package.path, "--timeout", 10).code == 0

    with deployed("old") as (admin, serving):
        issue = "token", "issue", "ci", "--scope", "publish", "--out", work / "ci.toml"
        admin.keel(*issue, "--dir", work / "old").ok("cannot judge: a token")
        require(old_token_publishes("old"), "cannot judge: the token does not publish")
    (work / "data").rename(work / "kept")
    with deployed("empty") as (admin, serving):
        require(serving and not old_token_publishes("empty"), "cannot judge: on empty folders")
    shutil.rmtree(work / "data")
    (work / "kept").rename(work / "data")
    with deployed("new") as (admin, serving):
        publishes = serving and old_token_publishes("new")
        if publishes:
            print(admin.keel("token", "list", "--dir", work / "new").text)
            print(admin.keel("token", "withdraw", "ci", "--dir", work / "new").text)
    figure = f"{int(publishes)} of 1 tokens of the old cluster publish in the new one"
    require(not publishes, figure)
    return figure


run_check(check)
