"""`keel setup --containers` and `keel check --containers`."""

from pathlib import Path

from keelmirror.agent.base import ca, control
from keelmirror.agent.images import StoredImages
from keelmirror.cli.connecting import run_with_client
from keelmirror.cli.report import Failure, Partial, count, finish, note, say
from keelmirror.client.client import Client
from keelmirror.config import home_path, load_client_config
from keelmirror.containers import drop_ins, settings
from keelmirror.containers.image import COMMANDS
from keelmirror.containers.known import remember_settings, remember_store
from keelmirror.containers.running import running_containers
from keelmirror.ecosystems.oci import OCI
from keelmirror.errors import Cause, KeelError, Refusal

TIMEOUT = 30


def set_up(folder: Path, strict: bool, allow_unknown: bool) -> None:
    async def upstreams(client: Client, _: Path) -> set[str]:
        await client.locate(1)
        await client.refresh(current=True)
        known = (it for node in await client.upstream.announcements() for it in node.upstreams)
        return {it.source for it in known if it.ecosystem == OCI.name}

    folder, home = folder.absolute(), home_path().absolute()
    registries = sorted(run_with_client(upstreams, TIMEOUT) | {settings.HUB})
    running = control.find(home)
    port = running.port if running else control.asked_port() or control.DEFAULT_PORT
    agent = f"{control.HOST}:{port}"
    files = settings.files_for(
        folder, agent, registries, home, strict=strict, allow_unknown=allow_unknown
    )
    say(*(f"Kept the earlier file as {it}." for it in settings.write(folder, files)))
    settings.link_certificates(folder, registries, ca.published_at(control.Folder(home).run))
    say(
        f"Wrote the settings with which {', '.join(registries)} and your own images come only from"
        f" the agent, at {agent}. To use them:",
        f"  Podman      link {folder}/registries.conf as"
        f" {drop_ins.SYSTEM}/registries.conf.d/{drop_ins.NAME}",
        f"              link {folder}/containers.conf as"
        f" {drop_ins.SYSTEM}/containers.conf.d/{drop_ins.NAME}",
        f'              hooks_dir = ["{folder}/hooks.d"] in containers.conf, for other runtimes',
        f"              link {folder}/profile.sh into /etc/profile.d",
        f"  containerd  link {folder}/bin/* into {settings.PROGRAMS}",
        f"              link {folder}/certs.d into /etc/containerd",
        f"  Docker      link {folder}/bin/* into {settings.PROGRAMS}",
        f"              link {folder}/docker/service.conf into {settings.DOCKER_SERVICE}",
        f"              link {folder}/{settings.DOCKER_CERTS}/* into /etc/docker/certs.d",
        f"              add {folder}/docker/daemon.json to that in /etc/docker, and restart it",
        f'  Kubernetes  config_path = "{folder}/certs.d" for the registry, in config.toml',
        f'              BinaryName = "{folder}/{settings.RUNC}" among the options of runc there',
        f'              hooks_dir = ["{folder}/hooks.d"] for CRI-O',
        *(
            f"  Builds      link {folder}/bin/{it} into a folder that is first on users' PATH"
            for it in COMMANDS
            if f"bin/{it}" in files
        ),
        "containers.conf covers `podman build` too. At each login, profile.sh links registries.conf"
        " into ~/.config/containers for users who have such settings of their own."
        " bin gives `ctr` the effect of --hosts-dir and --runc-binary, covers gVisor and Kata if"
        " they are installed, and keeps `podman` and `docker` from copying out of a stopped image.",
    )
    if link := drop_ins.link_own(folder):
        say(f"Linked {link}, since you have settings for registries of your own.")
    remember_store(home)
    remember_settings(home, control.encode_settings(load_client_config()))
    if not running or running.dormant:
        say("No agent is running. Start `keel agent`, or pulls fail and starts are slower.")
    if tables := [f"{it} in {file}" for file, it in drop_ins.overriding(folder, registries)]:
        raise KeelError(
            f"Podman would not pull through keel, because of the table for {', '.join(tables)}\n"
            "next: remove that, and run this again"
        )


def check_running(as_json: bool, timeout: float) -> None:
    images, bases, unknown = running_containers(home_path())

    async def judge(client: Client, home: Path) -> tuple[dict[str, Refusal], int]:
        await client.locate(1)
        head = await client.refresh(current=True)
        pairs = [(name, it) for name, each in images.items() for it in each]
        found, _ = await StoredImages(client, home).verdicts([it for _, it in pairs], bases)
        return {name: it for (name, _), it in zip(pairs, found, strict=True) if it}, head.version

    stops, version = run_with_client(judge, timeout)
    fields: dict[str, object] = {
        "version": version,
        "containers": [
            {"id": name, "names": it[0].names if it else [], "stopped": name in stops}
            for name, it in images.items()
        ],
        "unread": [{"id": name, "cause": cause} for name, cause in unknown.items()],
    }
    if not as_json:
        for name, it in stops.items():
            note(f"container {name} runs {it.package}: {it.state} ({it.reason})")
        note(*(f"cannot tell the image of container {it}: {why}" for it, why in unknown.items()))
    if stops and as_json:
        found = [
            it._replace(reason=f"{it.reason}; container {n} runs it") for n, it in stops.items()
        ]
        raise Partial(found, fields, version)
    if stops:
        affected = count(len(stops), "running container")
        raise Failure(f"the image of {affected} is revoked or held", int(Cause.REVOKED))
    if unknown:
        unread = count(len(unknown), "container")
        why = f"{unread} could not be read, so the check is incomplete"
        raise Failure(why, 1, refusals=[], **fields)
    checked = count(len(images), "running container")
    clear = f"No image is revoked or held in {checked}, as of version {version}."
    finish(as_json, fields | {"refusals": []}, clear)
