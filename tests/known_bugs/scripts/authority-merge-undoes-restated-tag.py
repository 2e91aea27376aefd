"""A tag or a notice that was set last must outlast a late merge, also if the backup had that value (REC-11, REC-13, P2).

The backup has 1.0.0 as `latest`, and 2.0.0 deprecated. After it, `latest` is moved to 2.0.0 and the notice is taken back.
The backup is restored while the one mirror that knows is down. 2.0.0 proves bad, so a script puts `latest` on 1.0.0 and
deprecates 2.0.0 as before, both with exit 0. The mirror returns. Right: those later commands stand. Today the earlier win.
Cause: a write that changes nothing leaves no audit line, so `Histories.later` sees a change only in the lost history.
Control: in a project where the later commands pass through another value first, they stand.
"""

import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import urllib.request

from auth2_kit import Parted, run
from authority_kit import token_in
from product import get, require, tarball


def check(lab):
    with Parted(lab) as site:
        token, names = token_in(site.dir / "admin.toml"), ("control", "lib")

        def machine():
            (client := site.client(site.near)).run("true").ok("cannot judge: the agent")
            with open(client.home / ".npmrc", "a") as settings:
                settings.write(f"//127.0.0.1:{client.port}/npm/:_authToken={token}\n")
            return client

        def npm(*words):
            client.plain("npm", *words, "--registry", client.agent_url + "/npm/").ok(
                f"cannot judge: npm {words[0]}"
            )

        def tag(name, version):  # npm itself sends nothing if the tag is there already; Yarn does
            headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
            url = f"{client.agent_url}/npm/-/package/{name}/dist-tags/latest"
            request = urllib.request.Request(
                url, json.dumps(version).encode(), headers, method="PUT"
            )
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                request, timeout=30
            ).close()

        def state(name):
            page = json.loads(get(f"{client.agent_url}/npm/{name}", timeout=30)[1])
            return page["dist-tags"]["latest"], page["versions"]["2.0.0"].get("deprecated")

        client = machine()
        for name in names:
            npm("publish", tarball(lab.folder(), name, "1.0.0").path)
            npm("publish", tarball(lab.folder(), name, "2.0.0").path, "--tag", "next")
            npm("deprecate", f"{name}@2.0.0", "do not use")
        site.back_up()
        for name in names:
            tag(name, "2.0.0")
            npm("deprecate", f"{name}@2.0.0", "")
        site.lose_and_restore()
        time.sleep(2)  # the audit log counts in seconds
        client = machine()
        tag("control", "2.0.0")
        npm("deprecate", "control@2.0.0", "wait")
        for name in names:
            tag(name, "1.0.0")
            npm("deprecate", f"{name}@2.0.0", "do not use")
        site.late_returns()
        client = machine()
        control, found = map(state, names)
    require(control == ("1.0.0", "do not use"), f"cannot judge: the control ends as {control}")
    figure = f"after the merge `latest` is {found[0]}, and the notice of 2.0.0 is {found[1]!r}"
    require(found == control, figure)
    return figure


run(check)
