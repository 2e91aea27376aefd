"""A pattern for npm names should either protect the names that it plainly means, or be refused (IN-5, IN-13).

`--reserve 'npm/@acme/*'` works, but `npm/@acme/**` and `npm/@acme-*/*` are accepted without a word and cover nothing, so a stranger's
public package installs under the company's name. `--upstream-names 'npm:team=@acme-*/*'` does the same, and also keeps the team's
registry from being asked. For PyPI, Maven, Go and images, such a `*` is refused.
Cause: `reserved_start` and `Names` (ecosystems/reserving.py) take off only the last `*`, and leave the rest to `Npm.normalize`, for which
`*` is a letter of old names.
Control: with `@acme-web/*` the stranger's package is not delivered.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from install_kit import verdict
from product import Cluster, Short, StaticRegistry, require, run_check, tarball


def check(lab):
    strangers, own = (tarball(lab.folder(), "@acme-web/ui", "1.0.0", padding=50) for _ in range(2))
    public, team = StaticRegistry(lab, [strangers]), StaticRegistry(lab, [own])

    def gives_strangers(option, pattern):
        named = ["--upstream", f"npm:team={team.npm}"] * (option == "--upstream-names")
        cluster = Cluster(
            lab, mirrors=1, arguments=["--upstream", f"npm={public.npm}", *named, option, pattern]
        )
        try:
            cluster.up()
        except Short as error:
            require("(exit 2)" in str(error), f"cannot judge: {error}")
            return None
        try:
            fetched = cluster.client().fetch(strangers)
            print(option, pattern, "exit", fetched.code, cluster.admin.keel("review").text)
            return strangers.data in fetched.files.values()
        finally:
            cluster.__exit__()

    for control in [("--reserve", "npm/@acme-web/*"), ("--upstream-names", "npm:team=@acme-web/*")]:
        require(gives_strangers(*control) is False, f"cannot judge: the control {control}")
    cases = [
        ("--reserve", "npm/@acme-web/**"),
        ("--reserve", "npm/@acme-*/*"),
        ("--upstream-names", "npm:team=@acme-*/*"),
    ]
    return verdict(
        [" ".join(it) for it in cases if gives_strangers(*it)],
        len(cases),
        "accepted patterns give a stranger's package",
    )


run_check(check, setup=not Path(".venv/bin/keel").exists())
