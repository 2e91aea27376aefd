"""Holds if a file that is asked for by its address at the team's server is never answered with a
stranger's bytes.

The public upstream has a file of the same name. keel compares the two, but when the team's
server refuses, lacks the file or is down, it serves the public one: the install exits 0 with
bytes that were never at that address. Without keel it fails. Control: while the server works,
the stranger's bytes are not installed.
"""

from lib.intake_kit import Upstream
from lib.product import Lab, require, run_check, tarball, wheel
from lib.reportkit import site

OUTAGES = {"403": (403, {}, b""), "404": (404, {}, b""), "503": (503, {}, b"")}
MARK = 4711  # the size of a file that only the stranger's packages have


def check(lab: Lab) -> str:
    ours = tarball(lab.folder(), "billing", "1.0.0"), wheel(lab.folder(), "billing", "1.0")
    theirs = tarball(lab.folder(), "billing", "1.0.0", padding=MARK), wheel(lab.folder(), "billing", "1.0", padding=MARK)
    team = Upstream(lab, *ours)
    with site(lab, plain=Upstream(lab, *theirs)) as s:

        def swapped() -> list[str]:
            machine, places = s.new_machine(), {}
            js, python = (team.url + team.path_of(it) for it in ours)
            for tool, words in (("pip", ["install", "--retries", 0]), ("uv", ["pip", "install"])):
                places[tool] = lab.venv(pip=tool == "pip")
                s.run(tool, *words, f"billing @ {python}", venv=places[tool], on=machine)
            for tool in ("pnpm10", "yarn1"):
                places[tool] = s.js(tool, {"billing": js}, on=machine)[1]
            machine.stop_agent()
            files = {
                tool: [*it.glob("lib/*/*/billing/padding.bin"), *it.glob("node_modules/billing/padding.bin")]
                for tool, it in places.items()
            }
            return [tool for tool, found in files.items() if any(it.stat().st_size == MARK for it in found)]

        require(not swapped(), "cannot judge: the namesake installs while the server works")
        wrong = {}
        for name, team.outage in OUTAGES.items():
            wrong[name] = swapped()
    figure = f"{sum(map(len, wrong.values()))} of 12 installs of the team's address gave the stranger's bytes: {wrong}"
    require(not any(wrong.values()), figure)
    return figure


run_check(check)
