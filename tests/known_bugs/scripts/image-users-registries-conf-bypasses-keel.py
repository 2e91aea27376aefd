"""With Podman set up as `keel setup --containers` says, a refused pull should stay refused for every user.

The command says to link its file into /etc/containers/registries.conf.d. But containers/image (pkg/sysregistriesv2)
skips that folder for anyone who has a ~/.config/containers/registries.conf, whatever is in it.

Trigger: such a file with only a search list. A revoked image then comes straight from upstream. This uses skopeo, which
shares that library with Podman, since conda-forge's build of Podman never reads the system's folder.
Cause: the text of `set_up` in cli/containers.py names only the system's folder. This passes once the pull is refused,
or the text names the user's own folder too.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from outside_kit import Registry, in_checkouts_python, revoked, runtime_host, site
from product import REASON, require, run_check


def check(lab):
    from tests.support.tools import SKOPEO

    registry = Registry(lab)
    registry.add_runnable(lab, "vendor/app", "v1")
    words = (
        "--insecure-policy",
        "copy",
        "--src-tls-verify=false",
        f"docker://{registry.address}/vendor/app:v1",
    )
    search_list = 'unqualified-search-registries = ["registry.example.test"]\n'
    with site(lab, registry, registry.address) as (cluster, machine):
        (machine.home / ".config/containers").mkdir()
        (machine.home / ".config/containers/registries.conf").write_text(search_list)
        with runtime_host(lab, machine) as (host, printed):
            own = host.folder / ".config/containers"
            (own / "registries.conf.d/keel.conf").unlink()
            (system := (etc := lab.folder("etc")) / "containers/registries.conf.d").mkdir(
                parents=True
            )
            (system / "registries.conf").symlink_to(host.settings / "registries.conf")
            host.run("cp", "/etc/passwd", "/etc/group", etc)
            host.run("mount", "--bind", etc, "/etc")  # which only the host's own namespace sees

            def pull():
                return host.run(SKOPEO, *words, f"dir:{lab.folder('pulled')}", code=None)

            revoked(cluster, machine, registry.address, "vendor/app", "v1")
            control = pull()
            require(
                REASON in control.stderr,
                f"cannot judge: no refusal without the file: {control.stderr[-300:]}",
            )
            (own / "registries.conf").write_text(search_list)
            pulled = pull()
    require(
        pulled.returncode or ".config/containers" in printed,
        "a user with a registries.conf of their own pulled a revoked image straight from upstream",
    )
    return "the pull is refused, or the command names the user's folder"


in_checkouts_python()
run_check(check)
