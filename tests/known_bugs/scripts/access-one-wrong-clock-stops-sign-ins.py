"""Holds if people and jobs can sign in while one of three replicas has a wrong clock.

The threat model lets a minority of the replicas have one. Today `keel login` goes to the first
replica that is healthy, which judges the identity token by its own clock, and its refusal is
final. So ten minutes of error on that one machine stop every CI publish, and every revocation by
someone who signs in.
Control: signing in works before, and a write with a static token works meanwhile.
"""

import time

from lib.access_kit import Provider, clock_off_by, set_rules
from lib.product import Cluster, Lab, require, run_check, wheel


def check(lab: Lab) -> str:
    provider = Provider(lab)
    with Cluster(lab, authorities=3, mirrors=1, arguments=["--signers", 0]) as cluster:
        set_rules(cluster, provider.people_rule, provider.job_rule)
        first, (env, offset) = cluster.authorities[0], clock_off_by(lab, 0)
        first.kill()
        first.start(env)
        first.wait_healthy()
        provider.sign_in_job(cluster.client()).ok("cannot judge: a job's sign-in")
        provider.sign_in_person(cluster.client(), "ana").ok("cannot judge: a person's sign-in")
        codes = []
        for number, seconds in enumerate((600, -600)):
            offset.with_name("next").symlink_to(str(seconds))
            offset.with_name("next").replace(offset)
            time.sleep(5)
            cluster.try_publish(wheel(lab.folder(), "other", f"1.{number}")).ok("cannot judge: a write")
            for said in (provider.sign_in_job(cluster.client()), provider.sign_in_person(cluster.client(), "ana")):
                print(f"{seconds:+} s:", said.text.strip().splitlines()[-1])
                codes.append(said.code)
    figure = f"{sum(map(bool, codes))} of 4 sign-ins fail while one replica of three has a clock that is 10 minutes off"
    require(not any(codes), figure)
    return figure


run_check(check)
