"""Holds if the token is useless once `keel logout` has exited 0, while one replica of three has a
wrong clock.

Today a 401 from the first replica counts as "it has ended already". A replica whose clock is
ahead, or whose catalog is behind, says that of a valid token. So the command prints "Signed
out.", deletes its file, and the token goes on working at the other replicas. The command may
also fail.
Control: with all clocks right, the token is refused after a logout.
"""

import time

from lib.access_kit import Provider, ask, clock_off_by, set_rules, token_in
from lib.product import Cluster, Lab, require, run_check, wait_for


def check(lab: Lab) -> str:
    provider = Provider(lab)
    with Cluster(lab, authorities=3, mirrors=1, arguments=["--signers", 0]) as cluster:
        set_rules(cluster, provider.people_rule)
        first, *others = cluster.authorities
        machines, tokens = [cluster.client(), cluster.client()], []
        for machine in machines:
            provider.sign_in_person(machine, "ana").ok("cannot judge: keel login")
            tokens.append(token_in(next(machine.home.glob(".config/keel/logins/*"))))

        def works(token: str) -> bool:
            return all(ask(it.url + "/v1/whoami", token)[0] == 200 for it in others)

        machines[0].keel("logout").ok("cannot judge: keel logout")
        wait_for(lambda: not works(tokens[0]), 10, "cannot judge: the token outlives a logout")
        first.kill()
        first.start(clock_off_by(lab, 9 * 3600)[0])  # as if its hardware clock kept local time
        first.wait_healthy()
        wait_for(lambda: works(tokens[1]), 30, "cannot judge: the token does not work")
        said = machines[1].keel("logout")
        print(said.text.strip())
        time.sleep(5)
        valid = works(tokens[1])
    figure = f"`keel logout` exits {said.code}, and the token {'still works' if valid else 'is refused'}"
    require(said.code != 0 or not valid, figure)
    return figure


run_check(check)
