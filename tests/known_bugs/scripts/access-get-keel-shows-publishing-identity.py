"""ops/get-keel.sh should show a mirror no identity that can sign in to publish, just as keel shows none.

Promise: ID-4. Trigger: a release job puts its token for publishing in KEEL_IDENTITY_TOKEN by mistake. keel refuses to send
it. The script, which runs first, sends it to every mirror in turn, and mirrors are trusted with nothing that can write.
Cause: the script never compares the token's audiences with those of public.toml.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from access_kit import Provider, set_rules
from operator2_kit import get_keel, publish_client, read_rule
from product import Cluster, Proxy, require, run_check


class Noting(Proxy):
    shown = ""

    def answer(self, request):
        self.shown += " ".join(request.headers.values())
        return super().answer(request)


def check(lab):
    with Cluster(lab, mirrors=1) as cluster:
        provider, mirror = Provider(lab), Noting(lab, cluster.mirrors[0])
        set_rules(cluster, provider.job_rule, read_rule(provider, 'repository = "acme/colors"'))
        digest = publish_client(cluster, "1.0")

        def job(token):
            return cluster.client(
                mirror.url,
                env={"KEEL_CONFIG": str(cluster.dir / "public.toml"), "KEEL_IDENTITY_TOKEN": token},
            )

        require(
            get_keel(job(provider.job_token(aud="keel-read")), digest),
            "cannot judge: a reading identity gets no client",
        )
        releasing = job(publishing := provider.job_token())
        releasing.keel("fetch", "pkg:generic/keel@1.0", "--to", lab.folder(), "--timeout", 5)
        require(publishing not in mirror.shown, "cannot judge: keel itself shows it")
        get_keel(releasing, digest)
    require(
        publishing not in mirror.shown,
        "get-keel.sh sent a mirror an identity token that can sign in to publish",
    )
    return "no mirror saw it"


run_check(check)
