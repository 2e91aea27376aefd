"""Holds if a `--reserve` that can match no name is refused, or else protects the name that it
means.

`keel token issue --prefix` refuses each of these spellings. Today `keel up --reserve` and a
topology's `reserved` take them without a word and reserve nothing, so a stranger's public
package installs under the company's name.
Control: the manual's spellings keep the same packages out, and another prefix does not.
"""

from lib.product import Client, Lab, StaticRegistry, require, run_check, tarball, wheel


def check(lab: Lab) -> str:
    python, script = wheel(lab.folder(), "acme-auth", "9.0"), tarball(lab.folder(), "@acme/auth", "9.0.0")
    public = StaticRegistry(lab, [python, script])
    upstreams = "--upstream", f"pypi={public.pypi}", "--upstream", f"npm={public.npm}"

    def installs(prefix, package):
        """None if the prefix is refused."""
        folder = lab.folder() / "keel"
        admin = Client(lab, folder / "admin.toml")
        options = "--mirrors", 1, "--max-age", 10, *upstreams, "--reserve", prefix
        try:
            if (started := admin.keel("up", "--dir", folder, *options)).code in (1, 2):
                require("reserve" in started.text, f"cannot judge: keel up: {started.text[-200:]}")
                return None
            return admin.fetch(package, patience=10).code == 0
        finally:
            admin.keel("down", "--dir", folder)

    for prefix, package in (("pypi/acme-", python), ("npm/@acme/", script)):
        require(installs(prefix, package) is False, f"cannot judge: {prefix} does not reserve")
    require(installs("pypi/other-", script), "cannot judge: upstream's package does not install")
    typos = {
        "pypi/acme-,npm/@acme/": python,  # a list, as KEEL_SOURCES takes one
        "npm/%40acme/": script,  # as `keel log` and package URLs spell a scope
        "npm/acme/": script,
        "pypi/ acme-": python,
    }
    ignored = [prefix for prefix, package in typos.items() if installs(prefix, package)]
    figure = f"{len(ignored)} of {len(typos)} prefixes are accepted and reserve nothing {ignored}"
    require(not ignored, figure)
    return figure


run_check(check)
