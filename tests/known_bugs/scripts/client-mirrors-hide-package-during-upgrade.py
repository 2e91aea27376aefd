"""Holds if mirrors cannot make an upgraded machine say that an upstream's package does not exist
(FLT-6, CMD-7).

CHANGELOG.md has the machines upgraded first: "New clients work with an old cluster." That
cluster, of commit dd05e14, has an intake node that signs nothing. Two faulty mirrors relay the
request for another name, and a sound one is third in the list. Today the client takes the first
two unsigned answers for proof, never asks the third, and exits 5: "proved not to be listed".
Delivering the file, or any other refusal, is right. Control: behind one faulty mirror, the sound
one delivers. It needs the history of the checkout.
"""

from pathlib import Path

from lib.authority_kit import Site, released
from lib.product import UNLISTED, Lab, Proxy, StaticRegistry, require, run_check, wheel


class Garbler(Proxy):
    def answer(self, request):
        if request.target.startswith("/v1/want"):
            request.body = request.body.replace(b"wanted", b"absent")
            self.lies += 1
        return super().answer(request)


def check(lab: Lab) -> str:
    packages = [wheel(lab.folder(), f"wanted{n}", "1.0") for n in range(2)]
    upstream = StaticRegistry(lab, packages)
    with Site(lab, max_age=90, arguments=["--upstream", f"pypi={upstream.pypi}"], keel=released(lab)) as site:
        site.program = lab.keel  # for the machines
        behind, sound = site.mirrors
        first, second = Garbler(lab, behind), Garbler(lab, behind)
        site.client(first.url, sound).fetch(packages[0]).delivered("cannot judge: behind one faulty mirror")
        require(first.lies, "cannot judge: the faulty mirror was not asked")
        fetched = site.client(first.url, second.url, sound).fetch(packages[1])
        print(fetched.result.text.strip())
    figure = f"behind two faulty mirrors and a sound one, a fetch of a package that upstream has exits {fetched.code}"
    require(fetched.code != UNLISTED, figure)
    return figure


run_check(check, setup=not Path(".venv/bin/keel").exists())
