"""A merge must keep a tag or a notice that only one history has changed (REC-11, P2).

The backup has lib 1.0.0, as `latest`, and deprecated. Then 2.0.0 is published, which moves `latest`. The backup is
restored while the one mirror that knows is down. Somebody takes the deprecation back, and the mirror returns.
Right: `latest` is 2.0.0, and 1.0.0 is not deprecated. Today both confirmed writes are undone, though `keel log` has
them and lists no loss: `npm install lib` takes 1.0.0, with the old notice. A yank is the same notice.
Cause: once both histories have touched anything in a project, `merge._joined` takes `theirs.tags | leaf.tags`, so our
unchanged tag wins, and takes their unchanged notice wherever ours is None. It does not ask who has changed which.
Control: if nobody writes to the project in between, the merge gives `latest` = 2.0.0.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from auth2_kit import Parted, run, within
from authority_kit import token_in
from product import get, require, tarball


def after_the_merge(lab, taken_back):
    """The version that `latest` names, and the notice of 1.0.0."""
    old, new = (tarball(lab.folder(), "lib", version) for version in ("1.0.0", "2.0.0"))
    with Parted(lab) as site:

        def machine(mirror):
            (client := site.client(mirror)).run("true").ok("cannot judge: the agent")
            with open(client.home / ".npmrc", "a") as settings:
                settings.write(
                    f"//127.0.0.1:{client.port}/npm/:_authToken={token_in(site.dir / 'admin.toml')}\n"
                )
            return client

        def npm(*words):
            client = machine(site.near)
            client.plain("npm", *words, "--registry", client.agent_url + "/npm/").ok(
                f"cannot judge: npm {words[0]}"
            )

        def listing(client):
            code, page = get(client.agent_url + "/npm/lib", timeout=30)
            return json.loads(page) if code == 200 else {"versions": {}}

        npm("publish", old.path)
        npm("deprecate", "lib@1.0.0", "do not use")
        site.back_up()
        npm("publish", new.path)
        witness = machine(site.late)
        require(
            listing(witness)["dist-tags"]["latest"] == "2.0.0",
            "cannot judge: the publish did not move the tag",
        )
        witness.fetch(new).delivered("cannot judge: the new version")
        site.lose_and_restore()
        if taken_back:
            npm("deprecate", "lib@1.0.0", "")
            require(
                not listing(machine(site.near))["versions"]["1.0.0"].get("deprecated"),
                "cannot judge: still deprecated",
            )
        site.late_returns()
        reader = machine(site.near)
        require(
            within(30, lambda: "2.0.0" in listing(reader)["versions"]),
            "cannot judge: 2.0.0 did not come back",
        )
        page = listing(reader)
        return page["dist-tags"]["latest"], page["versions"]["1.0.0"].get("deprecated")


def check(lab):
    require(
        after_the_merge(lab, False) == ("2.0.0", "do not use"),
        "cannot judge: it is wrong with no write in between too",
    )
    latest, notice = after_the_merge(lab, True)
    figure = (
        f"after the merge `latest` is {latest}, and the notice that was taken back is {notice!r}"
    )
    require(latest == "2.0.0" and not notice, figure)
    return figure


run(check)
