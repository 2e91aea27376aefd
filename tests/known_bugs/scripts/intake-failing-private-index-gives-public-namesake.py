"""Holds if an installer whose only index is the team's never gets a stranger's package while that
index fails.

The team's index is no upstream. It answers 503, or 403 or 401 for a token that has expired, or a
login page. Without keel the install fails. Today, under `keel run`, it exits 0 with the public
namesake, and says nothing. spec/intake.md has this for "a default index". Controls: without keel
it fails; while the index works, keel gives no namesake.
"""

from lib.intake_kit import Upstream
from lib.product import Lab, require, run_check, tarball, wheel
from lib.reportkit import has_python, site

LOGIN = b"<html><body><form><input name=user><input name=password></form></body></html>"
OUTAGES = {
    "503": (503, {}, b""), "403": (403, {}, b""), "401": (401, {"WWW-Authenticate": "Basic"}, b""),
    "a login page": (200, {"Content-Type": "text/html"}, LOGIN),
}  # fmt: skip


def check(lab: Lab) -> str:
    folder = lab.folder()
    theirs = tarball(folder, "billing", "1.99.0"), wheel(folder, "billing", "99.0")
    team = Upstream(lab, tarball(folder, "billing", "1.0.0"), wheel(folder, "billing", "1.0"))
    with site(lab, plain=Upstream(lab, *theirs)) as s:
        index = team.pypi.replace("//", "//ci:expired@")

        def swapped(keel: bool = True) -> list[str]:
            """On a fresh machine, as a build agent is."""
            machine, found = s.new_machine(), []
            for tool, words in (("pip", ["install", "--retries", 0]), ("uv", ["pip", "install"])):
                venv = lab.venv(pip=tool == "pip")
                s.run(
                    tool, *words, "--index-url", index, "billing", venv=venv, on=machine, keel=keel, env={"UV_HTTP_RETRIES": "0"}
                )
                found += [tool] * (has_python(venv, "billing") == "99.0")
            project = s.project("npm", {"billing": "^1.0.0"})
            (project / ".npmrc").write_text(f"registry={team.npm}\n{team.npm.removeprefix('http:')}:_authToken=expired\n")
            s.run("npm", "install", cwd=project, on=machine, keel=keel)
            machine.stop_agent()
            return found + ["npm"] * theirs[0].installed_in(project)

        require(not swapped(), "cannot judge: the namesake installs while the index works")
        wrong = {}
        for name, team.outage in OUTAGES.items():
            wrong[name] = swapped()
            print(name, wrong[name])
        require(not swapped(keel=False), "cannot judge: the installers take the namesake by themselves")
    figure = f"{sum(map(len, wrong.values()))} of 12 installs from the team's failing index gave the stranger's package: {wrong}"
    require(not any(wrong.values()), figure)
    return figure


run_check(check)
