"""Holds if installs take the newest old enough version once `min-age` is turned on (P5).

docs/intake.md: "Younger files are neither listed nor admitted". Today a young release that
intake listed before the setting stays on the listing and is refused at its download, so `pip
install NAME` and `npm install NAME` fail until it has come of age. Control: a project that is
first asked for afterwards gives its older version.
"""

import time

from lib.intake_kit import Upstream, now
from lib.product import Lab, require, run_check, tarball, wheel
from lib.reportkit import said, site


def check(lab: Lab) -> str:
    upstream, folder, old = Upstream(lab), lab.folder(), {}
    for name in ("known", "unknown"):
        old[name] = tarball(folder, name, "1.0.0"), wheel(folder, name, "1.0")
        for package in old[name]:
            upstream.add(package)
        for package in (tarball(folder, name, "1.1.0"), wheel(folder, name, "1.1")):
            upstream.add(package, now())
    with site(lab, "--refresh", "2", plain=upstream) as s:
        s.js("npm", {"known": "1.0.0"})[0].ok("cannot judge: a first install")
        s.python("pip", "known==1.0")[0].ok("cannot judge: a first install")
        s.cluster.arguments += ["--min-age", 86400]
        s.cluster.up()
        time.sleep(10)

        def failing(name: str) -> list[str]:
            machine, found = s.new_machine(), []
            runs = ("npm", *s.js("npm", {name: "^1.0.0"}, on=machine)), ("pip", *s.python("pip", name, on=machine))
            for package, (tool, result, place) in zip(old[name], runs, strict=False):
                print(tool, name, said(result, 300))
                found += [tool] * (not package.installed_in(place))
            return found

        require(not failing("unknown"), "cannot judge: min-age does not work at all")
        failed = failing("known")
    figure = f"{len(failed)} of 2 installers get no old enough version of a project that was listed before: {failed}"
    require(not failed, figure)
    return figure


run_check(check)
