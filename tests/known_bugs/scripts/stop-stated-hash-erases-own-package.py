"""Holds if a wrong hash on an upstream's page cannot stop or erase a package that is published
here.

docs/threat-model.md: upstreams can "change no admitted file and none that is published here".
Upstream lists a junk wheel under the SHA-256 of the company's own wheel. It is listed here and
never downloaded, so that hash is not checked. Today revoking the junk version revokes the
company's wheel too, for good. A feed's record on a second junk project likewise holds a sound
public wheel. The same page has it under "Limits". Control: a junk version with its own hash is
revoked alone.
"""

import time

from lib.intake_kit import Upstream, becomes, fetch_code
from lib.product import REVOKED, Cluster, Lab, get, require, run_check, wheel


def check(lab: Lab) -> str:
    folder = lab.folder()
    own, sound = wheel(folder, "acme-billing", "1.0"), wheel(folder, "sound", "1.0")
    honest, junk, advised = (wheel(folder, name, "1.0") for name in ("honest", "junk", "advised"))
    upstream = Upstream(lab, sound, honest)
    upstream.add(junk, hashes={"sha256": own.sha256})
    upstream.add(advised, hashes={"sha256": sound.sha256})
    with Cluster(lab, mirrors=1, arguments=[*upstream.options(), "--feed", upstream.feed]) as cluster:
        cluster.publish(own)
        cluster.revoke(honest)
        require(fetch_code(cluster, own) == fetch_code(cluster, sound) == 0, "cannot judge: a sound package is refused")
        (machine := cluster.client()).run("true").ok("cannot judge: starting the agent")
        for it in (junk, advised):  # as a resolver that only looks at them
            require(get(f"{machine.agent_url}/pypi/simple/{it.name}/", timeout=20)[0] == 200, "cannot judge: no listing")
        upstream.advise(advised)
        require(becomes(lambda: fetch_code(cluster, advised) == REVOKED, 40), "cannot judge: the feed holds nothing")
        said = cluster.try_revoke(junk)
        print(said.text[:600])
        time.sleep(3)
        codes = {"the company's wheel": fetch_code(cluster, own), "the sound public wheel": fetch_code(cluster, sound)}
        again = cluster.try_publish(own).code
    figure = f"the revocation exits {said.code}; fetches then exit {codes}, and publishing the company's wheel again {again}"
    require(not any(codes.values()), figure)
    return figure


run_check(check, setup=False)
