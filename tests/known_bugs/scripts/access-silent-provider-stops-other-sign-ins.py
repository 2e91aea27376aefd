"""Holds if jobs that wait for a silent provider keep nobody from signing in with another.

A CI service's issuer stops answering while 100 of its jobs sign in. A person of the security
team then runs `keel login`, with the company's own provider, which is well. Today the waiting
jobs take all 64 places of a replica, and queue for one reading of the keys after another, 10 s
each. So the person gets 503 until some of them give up, half a minute later, and cannot revoke
meanwhile.
Control: the person signs in while that issuer is silent and no job waits.
"""

import json
import os
import threading
import time

from lib.access_kit import Provider, ask, set_rules
from lib.product import Cluster, Lab, require, run_check

JOBS, PATIENCE = 100, 30  # as `keel login` has


def check(lab: Lab) -> str:
    company, service = Provider(lab), Provider(lab)
    with Cluster(lab, mirrors=1, arguments=["--signers", 0]) as cluster:
        set_rules(cluster, company.people_rule, service.job_rule)
        service.answers.clear()
        company.sign_in_person(cluster.client(), "ana").ok("cannot judge: a person's sign-in")
        identity, over = service.job_token(), threading.Event()

        def job() -> None:  # each that gives up is followed by the next
            while not over.is_set():
                asked = {"kind": "job", "token_id": os.urandom(32).hex(), "identity_token": identity}
                ask(cluster.authorities[0].url + "/v1/login", body=json.dumps(asked).encode(), timeout=PATIENCE)
                time.sleep(0.1)

        for _ in range(JOBS):
            threading.Thread(target=job, daemon=True).start()
        time.sleep(2)
        said = company.sign_in_person(cluster.client(), "ana")
        over.set()
        service.answers.set()
        print(said.text.strip())
    figure = f"while {JOBS} jobs wait for another provider, a person's sign-in exits {said.code} after {said.seconds:.0f} s"
    require(said.code == 0 and said.seconds < 15, figure)
    return figure


run_check(check)
