"""A layer of a revoked upstream image should be refused (403, or 404), and not be called an outage of a healthy cluster.

IMG-5. This is why test_a_revoked_image_does_not_come_again_and_nor_do_its_platforms fails now and then. The answer is 503, "a mirror's
answer lacks intake's signature; try again, and check `keel status`", which runtimes retry, and which reads like a mirror that lies.

Trigger: the layer is asked for, after the revocation, within a second of its admission. Or it is still on its way from upstream.
Or intake has not yet applied the revocation, as on a busy machine.
To hit that second on any machine, a proxy holds the revocation's last request back until the layer has come.
Cause: a revocation drops the layer with no tombstone, so the agent asks intake for it. ImageAdmitter._admit (intake/images.py) joins the
flight that admitted it, whose success lingers for LINGER_SECONDS, or whose Take the leader has ignored (authority/upstream.py, _bring).
Or it finds the layer in its own older catalog, and returns 0.
So _want (intake/main.py) reports no miss, and signs nothing. Upstream._bring (client/upstream.py) still lacks the file, finds no
signature, and says "unavailable". Intake never checks that the catalog, at the index which it returns, has what it calls brought.
"""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from bent_registry import HOST, Registry, agent_of, cluster_for
from images2_kit import Repository, catch_up, image, layer, offer
from product import REASON, Proxy, paused, require, run_check, wait_for


class Gate(Proxy):
    """Counts a command's writes, previews too, and makes the one of number `at` wait."""

    count = at = 0

    def answer(self, request):
        if request.target == "/v1/write":
            self.count += 1
            if self.count == self.at:
                self.reached.set()
                self.opened.wait(20)
        return super().answer(request)


def check(lab):
    upstream, wrong = Registry(lab), []
    with cluster_for(lab, upstream) as cluster, ThreadPoolExecutor() as pool:
        address = agent_of(machine := cluster.client())
        gate, config = Gate(lab, cluster.authorities[0]), cluster.dir / "far.toml"
        config.write_text(
            (cluster.dir / "admin.toml").read_text().replace(cluster.authorities[0].url, gate.url)
        )

        def begin(name):
            whole, ours = (
                offer(upstream, name, image(part := layer()), "v1"),
                Repository(address, f"{HOST}/{name}"),
            )
            require(
                ours.get("v1").body == whole.data, "cannot judge: a valid manifest does not come"
            )
            return ours, whole, part

        def revoke(ours):
            cluster.admin.keel(
                "revoke",
                f"{ours}@v1",
                "--reason",
                REASON,
                "--yes",
                env={"KEEL_CONFIG": str(config)},
            ).ok("cannot judge: keel revoke")

        def judge(when, answer):
            print(f"{when}: {answer}")
            if answer.status not in (403, 404):
                wrong.append(f"{when}: {answer}")

        ours, whole, part = begin("control")
        require(ours.has_whole(whole), "cannot judge: a valid image does not come")
        revoke(ours)
        catch_up(machine)
        time.sleep(3)
        judge("a layer that was admitted long ago", ours.get(part))
        require(not wrong, "cannot judge: " + "".join(wrong))

        last = gate.count
        for attempt in range(3):
            ours, whole, part = begin(f"recent{attempt}")
            gate.count, gate.at, gate.reached, gate.opened = (
                0,
                last,
                threading.Event(),
                threading.Event(),
            )
            revoking = pool.submit(revoke, ours)
            require(gate.reached.wait(40), "cannot judge: the revocation was not sent")
            came = ours.get(part)
            gate.opened.set()
            require(came.body == part.data, f"cannot judge: a valid layer does not come: {came}")
            wait_for(
                lambda: ours.get(whole).status == 403,
                30,
                "cannot judge: the image was not refused",
                every=0.01,
            )
            judge("a revoked image's layer that had just been admitted", ours.get(part))
            revoking.result()

        gate.at, asked, sent = 0, threading.Event(), threading.Event()
        ours, whole, part = begin("coming")
        upstream.hook = lambda it: (
            (asked.set(), sent.wait(25), None)[2] if part.digest in it.path else None
        )
        pulling = pool.submit(ours.get, part)
        require(asked.wait(30), "cannot judge: upstream was not asked for the layer")
        revoke(ours)
        sent.set()
        judge("a revoked image's layer that was on its way", pulling.result())

        upstream.hook = None
        for attempt in range(3):
            ours, whole, part = begin(f"lagging{attempt}")
            require(ours.has_whole(whole), "cannot judge: a valid image does not come")
            time.sleep(2)
            with paused(*cluster.having("intake")):
                revoke(ours)
                catch_up(machine)
                pulling = pool.submit(ours.get, part)
                time.sleep(0.5)
            judge("a revoked image's layer while intake was briefly behind", pulling.result())
    require(not wrong, f"{len(wrong)} of 7 were not refused, such as {''.join(wrong[:1])}")
    return "each layer is refused"


run_check(check)
