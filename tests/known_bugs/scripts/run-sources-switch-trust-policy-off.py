"""Holds if pnpm's `trustPolicy: no-downgrade` still stops a release on a machine that has
KEEL_SOURCES (AG-2, FLT-6).

docs/agent.md: "A listing is upstream's own". Release 1.0.0 has provenance and 1.0.1 has lost it,
as after a stolen token. The machine's mirror has an empty cache and has just lost the authority,
so its beat is fresh but it cannot get upstream's stored page. Today the agent then makes a
listing from the tarballs, in which no release has provenance, and pnpm installs 1.0.1 with exit
0. pnpm's registry is the agent's own address.
Controls: plain pnpm refuses the downgrade, and so it does under keel while the mirror has the
page.
"""

import shutil

from lib.reportkit import has, require, run_check, said, site


def check(lab):
    with site(lab, max_age=180) as s:
        attested = s.plain.add_npm("trusty", "1.0.0")
        attested["_npmUser"] = {"name": "ci", "trustedPublisher": {"id": "ci"}}
        attested["dist"]["attestations"] = {
            "url": f"{s.plain.url}/-/npm/v1/attestations/trusty@1.0.0",
            "provenance": {"predicateType": "provenance/v1"},
        }
        s.plain.add_npm("trusty", "1.0.1", time="2021-01-01T00:00:00.000Z")
        for version in ("1.0.0", "1.0.1"):  # other teams, which have no such policy
            s.js("npm", {"trusty": version})[0].ok("cannot judge: npm")

        def install(case: str, **options):
            folder = s.project("pnpm", {"trusty": "^1.0.1"})
            (folder / "pnpm-workspace.yaml").write_text("trustPolicy: no-downgrade\nfetchRetries: 0\nupdateNotifier: false\n")
            registry = f"{options['on'].agent_url}/npm/" if "on" in options else s.plain.npm
            result = s.run("pnpm", "install", "--registry", registry, cwd=folder, timeout=100, **options)
            print(f"{case}: installed {has(folder, 'trusty')}; {said(result, 600)}")
            return result, has(folder, "trusty")

        first, second = (s.new_machine(env={"KEEL_SOURCES": f"npm={s.plain.url}"}) for _ in range(2))
        first.run("true").ok("cannot judge: starting the agent")
        for case, options in (("without keel", {"keel": False}), ("a whole mirror", {"on": first})):
            require("downgrade" in install(case, **options)[0].text.lower(), f"cannot judge: {case}: no refusal")
        (mirror,), (authority,) = s.cluster.mirrors, s.cluster.authorities
        mirror.kill()
        shutil.rmtree(mirror.dir)
        mirror.dir.mkdir()
        mirror.start()
        mirror.wait_healthy()
        second.run("true").ok("cannot judge: starting the agent")
        authority.kill()
        result, got = install("a mirror that is cut off", on=second)
    figure = f"behind a mirror that is cut off pnpm exits {result.code}, and has installed {got}"
    require(not got, figure)
    return figure


run_check(check, setup=False)
