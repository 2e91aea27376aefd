"""With two intake nodes, a new upstream release should install at once although one has lost its way to upstream (MORE-6, MORE-3).

Trigger: the first intake node's HTTP proxy is down. Upstream gains a release of a project that the catalog lists. pip goes on
getting the old one, exit 0, until the second node's own poll, which a long `refresh` puts off here.
Cause: `_Passage` (mirror/serve/relay.py) asks the next node after a failure, but the first does not report one for a listing that
the catalog has. If it stalls instead, the next is asked after 5 s, and a listing waits only 4 s.
Right: pip gets the new release.
Control: it does, as soon as the first node is killed.
"""

import sys
from pathlib import Path
from types import SimpleNamespace

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from intake_kit import Upstream, becomes
from operator2_kit import Daemon
from product import Client, free_port, get, require, run_check, wait_for, wheel

ROLES = {"replica": "authority", "mirror": "mirror", "intake-1": "intake", "intake-2": "intake"}


def check(lab):
    upstream = Upstream(lab, package := wheel(lab.folder(), "colours", "1.0"))
    top, urls, text = lab.folder("site"), {}, ""
    for name, role in ROLES.items():
        urls[name] = f"http://127.0.0.1:{free_port()}"
        text += f'[[node]]\nrole = "{role}"\nname = "{name}"\nurl = "{urls[name]}"\nregion = "eu"\n'
        text += f'dir = "{lab.folder(name)}"\n' + "workers = 1\n" * (role == "mirror")
    text += f'[intake]\nrefresh = 3600\nupstreams = {{pypi = "{upstream.url}/simple"}}\n'
    (topology := top / "topology.toml").write_text(text)
    machine = Client(lab, top / "prod/client.toml")
    places = "--dir", top / "prod", "--offline", top / "vault"
    machine.keel("deploy", topology, *places).ok("cannot judge: keel deploy")
    dead = dict.fromkeys(["HTTP_PROXY", "http_proxy"], f"http://127.0.0.1:{free_port()}")
    dead |= dict.fromkeys(["NO_PROXY", "no_proxy"], "")
    nodes = {
        name: Daemon(
            Client(lab, top / "none", dead if name == "intake-1" else {}),
            *(role, "--config", top / f"prod/nodes/{name}/node.toml"),
        )
        for name, role in ROLES.items()
    }
    wait_for(
        lambda: all(get(f"{it}/healthz")[0] == 200 for it in urls.values()),
        90,
        "cannot judge: the nodes did not start",
    )
    index = SimpleNamespace(pypi=f"{upstream.url}/simple/", npm=upstream.url)
    machine.default_registry(index)

    def gets(release):
        machine.run(lab.keel.with_name("pip"), "download", "-d", to := lab.folder(), "colours")
        return (to / release.path.name).exists()

    try:
        wait_for(lambda: gets(package), 60, "cannot judge: the first release did not come")
        upstream.add(newer := wheel(lab.folder(), "colours", "2.0"))
        came = becomes(lambda: gets(newer), 45)
        nodes["intake-1"].kill()
        wait_for(lambda: gets(newer), 90, "cannot judge: the second node alone lists nothing new")
    finally:
        machine.stop_agent()
    require(came, "pip got the old release for 45 s beside a healthy intake node")
    return "the second node lists it"


run_check(check, setup=not Path(".venv/bin/keel").exists(), limit=290)
