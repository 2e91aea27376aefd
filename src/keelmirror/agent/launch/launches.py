"""The agent's side of `keel run`: answering launchers and new shells."""

import asyncio
import logging
import marshal
import os
import re
import sys
import tempfile
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import msgspec

from keelmirror.agent.base import control
from keelmirror.agent.base.access import peer_pid
from keelmirror.agent.base.callers import Process
from keelmirror.agent.gate.leftovers import left_anywhere, require_clear
from keelmirror.agent.gate.mount_views import sees_as
from keelmirror.agent.gate.verdicts import OFFLINE
from keelmirror.agent.indexes.indexes import MAYBE_ELSEWHERE
from keelmirror.agent.launch import grace
from keelmirror.agent.launch.missed import read_sent_wheels, was_missed
from keelmirror.agent.launch.preparing import Preparer
from keelmirror.agent.launch.reporting import RunReporter
from keelmirror.agent.state.commands import Command
from keelmirror.agent.state.service import Service
from keelmirror.agent.state.services import OtherCluster, Services
from keelmirror.client.freshness import installs
from keelmirror.client.lost import is_lost
from keelmirror.client.selection.endpoints import MACHINE, machine_name
from keelmirror.config import config_path, load_client_config, passed_over
from keelmirror.ecosystems.pins import open_regular
from keelmirror.ecosystems.targets import parse_target
from keelmirror.errors import Cause, KeelError, Refusal, Refused, UsageError, error_lines
from keelmirror.gate.below import NO_GATE
from keelmirror.gate.handing_over import CLEARED
from keelmirror.run import environment, exemptions, gate_shims, launcher, trigger
from keelmirror.run.installers import (
    INSTALLERS,
    installer_in,
)
from keelmirror.run.launcher import COMMAND
from keelmirror.run.profiles import PASSED_ON
from keelmirror.run.sources import named_sources
from keelmirror.toolchains.installers.installer import (
    LAUNCHER,
    AgentAccess,
    Invocation,
    Plan,
    own_value,
)
from keelmirror.wire import identity, proxies

_MAX_MESSAGE = 32 << 20
_SETUP_PATIENCE = 0.5  # a shell must open without a network
_ASKING_SECONDS = 0.002  # by when a question to a mirror has left
_SHORT_COMMAND_SECONDS = 0.5  # in which loading the HTTP server would only slow the gate's answers
_SETTINGS = ("KEEL_CONFIG", MACHINE, *PASSED_ON)
_GATE_REQUIRED = Refusal(
    "the command",
    Cause.REVOKED,
    "unsafe",
    "the configuration has `require-gate`, which forbids running it without the gate",
    f"leave out `--no-gate` and {NO_GATE}, or use `keel install`",
)

Message = dict[str, Any]


class Request(msgspec.Struct):
    how: str  # run, isolate, shim or setup
    argv: list[str]
    cwd: str
    env: dict[str, str]
    program: str = ""  # if the first word does not name it
    resumed: bool = False  # the command is running, and an earlier agent let it start
    ended: bool = False  # or it has been, and only what it has left is to be judged
    since: float = 0.0  # when it began
    installation: list[str] = []  # of the keel that asks


class LaunchServer:
    def __init__(self, access: AgentAccess, services: Services) -> None:
        self._access, self._services, self._guard = access, services, services.guard
        self.preparer = Preparer(access, self._guard)
        self._last: dict[str, str] = {}  # the settings of the latest `keel run` or shell

    async def converse(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """Answer one request, and then the exit code of its command."""

        def say(message: Message) -> None:
            writer.write(launcher.encoded(message))
            # `keel install` needs no HTTP server loaded, and as a rule nor do its builds.
            if fields.get("how") != "install" and not (command and command.runs_builds):
                pause = 0 if command and command.installer else _SHORT_COMMAND_SECONDS
                asyncio.get_running_loop().call_later(pause, self.preparer.idle.set)

        installs.begin()
        notes: list[str] = []
        command, fields, holding = None, Message(), ExitStack()
        try:
            fields = await _message(reader)
            _keep_a_temporary_folder(self._access.folder)
            if _is_elsewhere(fields.pop("place", None), fields.pop("users", None), writer):
                return say({"elsewhere": True})
            if not _sees_its_folder(fields, writer):
                return say({"elsewhere": True})
            if fields.pop("format", None) != launcher.FORMAT:
                return None
            if fields["how"] == "install":
                return await self._install(fields, say, lambda: _message(reader))
            request = Request(**fields)
            if not self._services.agent.serves(control.asked_port(request.env)):
                return None
            if self._needs_its_own_agent(request, _peer(writer)):
                if self._guard.commands.any_but_with(""):
                    return say({"elsewhere": True})
                return self._services.retire()
            if request.how in ("run", "isolate") and (
                line := passed_over(request.env, Path(request.cwd))
            ):
                notes.append(line)
            command = Command(_peer(writer), launcher=request.how != "setup")
            command.resumed, command.since = request.resumed, request.since
            service = await self._service_for(request.env, request.cwd, request.how, command)
            holding.enter_context(service.in_use())
            command.service, mark = service, service.withheld.mark
            reporter = RunReporter(service, command, self._guard.commands, request.cwd)
            holding.callback(reporter.end)
            if request.resumed:
                say({"resumed": True})
            answer = await self._answer(request, service, command)
            if not request.resumed:
                say(answer | {"lines": notes})
            notes = []
            ending = await _message(reader)
            await asyncio.to_thread(command.ending.close)
            if ending:
                try:
                    await self._judge_ended(service, command)
                except KeelError:
                    # A signal, or the cause that ended it, says more. Both are failures too.
                    if ending["code"] == 0 or (ending["code"] > 0 and not command.failure):
                        raise
                command.report.code = ending["code"]
                if ending["code"] > 0:
                    await read_sent_wheels(service, mark, command)
                say(_closing_words(request, service, command, mark, ending["code"]))
                for above in self._guard.commands.above(command.process) if command.told else ():
                    above.told |= command.told
                if (denied := (await _message(reader)).get("denied")) is not None:
                    command.report.note_denied(denied)
                    await reporter.end_and_wait()
                    say({"lines": _ways_out(command, denied)})
        except OtherCluster:
            say({} if fields["how"] == "install" else {"elsewhere": True})
        except KeelError as error:
            if command:
                command.report.note_error(error)
            say({"exit": error.exit_code, "lines": [*notes, *error_lines(error)]})
        except ConnectionError:
            pass
        except OSError as error:
            say({"exit": 1, "lines": error_lines(KeelError(f"cannot vet the command: {error}"))})
        except Exception:
            logging.exception("vetting a command failed")
        finally:
            holding.close()
            if command and command.launcher:
                self._guard.commands.remove(command)
                command.ending.close()
            writer.close()

    async def _install(
        self,
        fields: Message,
        say: Callable[[Message], None],
        hear: Callable[[], Awaitable[Message]],
    ) -> None:
        """Without an answer, the command does the work by itself."""
        from keelmirror.agent.launch.installs import (
            serve_install,  # which `keel run` does not wait for
        )

        env, cwd = fields["env"], fields["cwd"]
        if fields["writer"] == launcher.writer() and not passed_over(env, Path(cwd)):
            with (service := await self._service_for(dict(env), cwd, "run")).in_use():
                await serve_install(service, fields, say, hear)

    async def _judge_ended(self, service: Service, command: Command) -> None:
        """Raises the refusal of what a command without a gate has left."""
        if not command.gated and (
            holdings := await asyncio.to_thread(left_anywhere, service, command)
        ):
            await require_clear(service, holdings, command)
            command.report.judged += (it.pins for it in holdings)

    def _needs_its_own_agent(self, request: Request, process: Process) -> bool:
        """Another installation's shims would break as soon as that one is moved or deleted.

        What is below a command goes on as that has begun, and a service manager's agent stays.
        """
        if request.installation == (own := launcher.installation()) or request.resumed:
            return False
        if self._guard.commands.above(process):
            return False
        may_stay = self._services.agent.foreground or request.how == "shim"
        return not (may_stay and all(map(os.path.exists, own)))

    async def _service_for(
        self, env: dict[str, str], cwd: str, how: str, command: Command | None = None
    ) -> Service:
        """One agent has one catalog, so it keeps its cluster while a command is running."""
        commands, dropped = self._guard.commands, dict[str, str]()
        is_guessed = env.pop(launcher.GUESSED, None)
        if how == "shim" and command:
            dropped = self._settings_above(command.process)
            if is_guessed or not env.get("KEEL_CONFIG"):
                env["KEEL_CONFIG"] = dropped.get("KEEL_CONFIG") or env.get("KEEL_CONFIG", "")
            else:  # what else a script has unset is meant to be
                dropped = {it: dropped[it] for it in dropped.keys() - PASSED_ON}
            if any(map(env.get, identity.VARIABLES)):
                dropped = {it: dropped[it] for it in dropped.keys() - identity.VARIABLES}
        env["KEEL_CONFIG"] = str(path := config_path(env, Path(cwd)))
        env |= _absolute(env, cwd)
        whole = dropped | {name: value for name, value in env.items() if value}
        config = load_client_config(path, whole)
        if how == "shim" and command and not config.signed_in:
            # A script that has changed HOME still installs with its command's sign-in.
            outer = self._services.of_process(command.process.pid).config
            are_missing = all(identity.is_missing(it.token) for it in (outer, config))
            if outer.root == config.root and (are_missing or outer.token == config.token):
                config = msgspec.structs.replace(
                    config, token=outer.token, signed_in=outer.signed_in
                )
        settings = control.encode_settings(config)
        keeping = commands.any_but_with(str(path))
        if command and command.launcher:
            command.config = str(path)
            commands.add(command)
        service = await self._services.switch(settings, keeping, machine_name(whole))
        self._last = self._last if how == "shim" else _settings_in(env)
        return service

    def _settings_above(self, process: Process) -> dict[str, str]:
        """A tool such as tox drops keel's variables. Neither the working folder nor another job
        must then decide, so they are taken from the nearest ancestor that has them.
        """
        found: dict[str, str] = {}
        for each in process.lineage[1:]:
            given = self._guard.commands.given_by(each.pid)
            with suppress(OSError):
                if given or (launcher.PROXY in each.env and each.user == os.geteuid()):
                    env = given or each.env | _absolute(each.env, str(each.call.cwd))
                    found = _settings_in(env) | found
            if given:
                break
        # A shell does not show the variables that it has exported itself.
        return found if "KEEL_CONFIG" in found else self._last

    async def _answer(self, request: Request, service: Service, command: Command) -> Message:
        if os.pathsep in str(self._access.folder):
            raise UsageError("KEEL_HOME has a colon, so PATH cannot lead to it; choose another")
        if command.launcher:  # these round trips pass while the baseline is made
            command.catching_up = self.preparer.start(service.client.catch_up())
            self.preparer.start(service.client.upstream.addresses())
            await asyncio.sleep(_ASKING_SECONDS)
        caches = self._guard.caches.link_for(launcher.GATED in request.env)
        own = trigger.lifted(request.env)
        env = environment.baseline(own, self._access, caches, Path(request.cwd))
        self._guard.commands.latest = environment.changed(env, {COMMAND: None, CLEARED: None})
        proxies.adopt(lambda name: own_value(env, name))
        if command.launcher:
            return await self._launch(request, service, command, env)
        return await self._shell(request, service, env)

    async def _shell(self, request: Request, service: Service, env: dict[str, str]) -> Message:
        """Its variables, and for a shell that is to have a gate, those for want of one."""
        folder, caches = self._access.folder, self._guard.caches
        if launcher.GATED not in env and service.config.require_gate:
            raise Refused([_GATE_REQUIRED])
        with suppress(KeelError, TimeoutError):
            async with asyncio.timeout(_SETUP_PATIENCE):
                await service.client.refresh(current=True)
                await self._guard.check(service)
        if launcher.GATED not in env:
            return {"env": trigger.armed(env, folder)}
        closed = environment.changed(env, {launcher.GATED: None, COMMAND: None})
        closed = environment.baseline(
            closed, self._access, caches.link_for(False), Path(request.cwd)
        )
        return {
            "env": env
            | {"PATH": gate_shims.for_command(env, folder)}
            | trigger.for_musl(env, folder),
            "closed": trigger.armed(closed | {launcher.CLOSED: "1"}, folder),
            "gate": trigger.for_gate(),
        }

    async def _launch(
        self, request: Request, service: Service, command: Command, env: dict[str, str]
    ) -> Message:
        if env.get(NO_GATE) == "1" and service.config.require_gate:
            raise Refused([_GATE_REQUIRED])
        env["PATH"] = gate_shims.for_command(env, self._access.folder)
        if request.how == "isolate" and launcher.ISOLATED not in env:
            inside = [sys.executable, "-IS", str(LAUNCHER.with_name("isolation.py"))]
            spared = environment.not_packages(env, Path(request.cwd))
            inside += map(os.pathsep.join, (environment.own_caches(env, Path(request.cwd)), spared))
            request.argv = [*inside, *request.argv]
            env[launcher.ISOLATED] = "1"
        words, word, cwd = request.argv, request.argv[0], Path(request.cwd)
        # A version manager may hand over to the next on the PATH, which is the shim again.
        above = self._guard.commands.launcher(command.process.parent)
        if above and above.call and [above.call.name, *above.started] == words:
            command.tried = above.tried
        program = environment.real_program(request.program or word, env, cwd, command.tried)
        if program is None:
            raise UsageError(f"cannot run {word}: no such command")
        installer, at = installer_in(words)
        script = cwd / words[at] if at and os.path.isfile(cwd / words[at]) else program
        # A project's own `./go` is no installer, so its arguments must stay as they are.
        is_own = (at or "/" in word) and script == cwd / words[at]
        launched = str(command.process.pid) if installer or request.program else ""
        if is_own and installer and not installer.starts_by_shell and _is_shell_script(script):
            launched += f":{words[at] if at else program}"
            installer, at, script = None, 0, program
        call = Invocation(Path(words[at]).name, script, words[at + 1 :], cwd, env)
        command.installer, command.call, plan = installer, call, Plan()
        try:
            if installer:
                plan = await self.preparer.for_installer(service, installer, call, command)
            else:
                await self.preparer.for_other(service, command)
        except KeelError:
            if not request.resumed or request.ended:
                raise
        for each in INSTALLERS:
            command.ending.callback(each.tidy, call.env)
        env |= await self._exemptions(service, command)
        env.setdefault(COMMAND, f"{command.process.pid}-{time.time_ns()}")
        command.tried += (program,)
        arguments = call.arguments if plan.arguments is None else plan.arguments
        command.started = [*words[1 : at + 1], *arguments]
        if plan.program:
            program, word = plan.program, str(plan.program)
        env = environment.changed(env, plan.env | {CLEARED: None})
        if command.gated:
            env |= trigger.for_gate() | trigger.for_musl(env, self._access.folder)
        if not (command.gated or command.installs or (installer and installer.manages(call))):
            env = trigger.armed_without_gate(env, self._access.folder, installer, launched)
        return {
            "program": str(program),
            "argv": [str(program) if request.program in ("", word) else word, *command.started],
            "env": env,
            "optional gate": service.config.optional_gate,
            "judged": bool(not command.gated and installer and installer.installs(call)),
        }

    async def _exemptions(self, service: Service, command: Command) -> dict[str, str]:
        """An install keeps none, since any host that it asks may be a source of packages."""
        call = command.call
        if not (call and command.gated) or command.installs or launcher.ISOLATED in call.env:
            return {}
        if not exemptions.harmless(call.env, [self._access.url]):
            return {}
        urls = [self._access.url, *(url for _, url in service.config.sources)]
        urls += await asyncio.to_thread(named_sources, call)
        urls += (it.url for it in await service.client.upstream.addresses())
        return exemptions.harmless(call.env, urls)


def _keep_a_temporary_folder(own: Path) -> None:
    """That of the job which started the agent may be gone, and a container may have none."""
    if not (tempfile.tempdir and os.path.isdir(tempfile.tempdir)):
        tempfile.tempdir = None
        try:
            tempfile.gettempdir()
        except FileNotFoundError:
            tempfile.tempdir = str(own)


def _settings_in(env: dict[str, str]) -> dict[str, str]:
    return {name: env[name] for name in (*_SETTINGS, *identity.VARIABLES) if env.get(name)}


def _absolute(env: dict[str, str], cwd: str) -> dict[str, str]:
    paths = (identity.FILE, "KEEL_SHARED_CACHE")
    return {name: os.path.join(cwd, env[name]) for name in paths if env.get(name)}


def _is_shell_script(program: Path) -> bool:
    """Also one without a `#!` line, if it can be run. Node needs neither for its scripts."""
    if not os.access(program, os.X_OK) or program.suffix in (".js", ".cjs", ".mjs"):
        return False
    with suppress(OSError, KeelError), open_regular(program) as file:
        return bool(re.match(rb"#!.*\b(ba|da|k|z)?sh\b|(?!#!|\x7fELF)", file.read(256)))
    return False


def _is_elsewhere(place: object, users: object, writer: asyncio.StreamWriter) -> bool:
    """In another container, or in a user namespace whose processes the agent cannot look into."""
    if place not in (None, launcher.place()):
        return True
    if users in (None, os.readlink("/proc/self/ns/user")):
        return False
    with suppress(PermissionError):
        return not _peer(writer).call
    return True


def _sees_its_folder(fields: Message, writer: asyncio.StreamWriter) -> bool:
    """A job with mounts of its own needs its own agent, unless it has a gate to read for it."""
    env = fields.get("env", {})
    if (
        fields.get("how") not in ("run", "shim")
        or launcher.GATED in env
        or launcher.ISOLATED in env
    ):
        return True
    with suppress(OSError):
        pid = _peer(writer).pid
        return sees_as(pid, os.readlink(f"/proc/{pid}/ns/mnt"), [fields["cwd"]])
    return True  # it has ended


def _peer(writer: asyncio.StreamWriter) -> Process:
    return Process(peer_pid(writer))


async def _message(reader: asyncio.StreamReader) -> Message:
    """Empty if the other side has gone. Only this user can reach the socket."""
    with suppress(asyncio.IncompleteReadError):
        length = int.from_bytes(await reader.readexactly(launcher.HEAD))
        if length <= _MAX_MESSAGE:
            return dict(marshal.loads(await reader.readexactly(length)))
    return {}


def _closing_words(
    request: Request, service: Service, command: Command, mark: int, code: int
) -> Message:
    """What a launcher says once its command has ended. The outermost speaks for those below."""
    if code and command.failure:
        return {"exit": command.failure.exit_code, "lines": error_lines(command.failure)}
    installers = [it for it in (command, *command.below) if it.installer and code > 0]
    is_outermost = COMMAND not in request.env and command.launcher
    refusals = (it for each in installers for it in _needed(service, mark, each))
    if needed := [*{str(it): it for it in refusals}.values()]:
        command.told.update(it.package for it in needed)
        doubt = _doubt(service, command) if is_outermost else []
        return {"exit": Refused(needed).exit_code, "lines": error_lines(Refused(needed)) + doubt}
    if code > 0 and command.offline:
        cause = identity.refusals.cause(service.config.token)
        error = KeelError(f"cannot read from any mirror: {cause}") if cause else Refused([OFFLINE])
        return {"lines": error_lines(error)}
    if not is_outermost:
        return {"lines": []}
    withheld = _withheld(service, mark, command.process.pid, request.argv) if code > 0 else []
    if not code:  # a script has gone on after its installer was refused
        below = (it for each in command.below for it in _needed(service, mark, each))
        withheld = [*{str(it): it for it in below if it.cause is Cause.REVOKED}.values()]
        refused, left_out = service.withheld.since(mark, command.process.pid)
        withheld += filter(is_lost, left_out)
        withheld += (it for it in refused if it.package.startswith("sha256:"))  # as by `curl | sh`
    withheld = [it for it in withheld if it.package not in command.told]
    lines = error_lines(Refused(withheld)) if withheld else []
    return {"lines": lines + grace.warnings(service, command) + _doubt(service, command)}


def _doubt(service: Service, command: Command) -> list[str]:
    if not (beat := service.client.unconfirmed_since(command.began)):
        return []
    date = time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime(beat.dated / 1000))
    return [
        f"keel: the catalog may be stale. It is as of {date}, and no mirror could confirm that"
        " nothing was published since."
    ]


def _needed(service: Service, mark: int, command: Command) -> list[Refusal]:
    """What an installer has asked for or locked, and was not given for a stop or staleness."""
    refused, left_out = service.withheld.since(mark, command.process.pid)
    holdings = command.plan.locked if command.plan else []
    locked = {str(pin.release): it for it in holdings for pin in it.pins}
    asked = (it for it in refused if it.state in ("revoked", "held", "stale"))
    found = []
    missed = (
        it for it in left_out if it.package in locked or was_missed(it, service.withheld, command)
    )
    for refusal in (*asked, *missed):
        if (lock := locked.get(refusal.package.split("?")[0])) and refusal.cause is Cause.REVOKED:
            step = lock.way_out.replace("{name}", parse_target(refusal.package).project)
            reason = f"{refusal.reason}; it is in {lock.path}"
            refusal = refusal._replace(reason=reason, next_step=refusal.step_or(step))
        found += [] if refusal.cause is Cause.UNLISTED else [refusal]
    return found


def _ways_out(command: Command, denied: list[str]) -> list[str]:
    """For the releases that the gate has refused, which knows of no lockfile."""
    steps = (
        lock.way_out.replace("{name}", pin.release.project)
        for lock in (command.plan.locked if command.plan else ())
        for pin in lock.pins
        if pin.release and lock.way_out and f"refused {pin.release}" in denied
    )
    return [f"next: {it}" for it in dict.fromkeys(steps)]


def _withheld(service: Service, mark: int, pid: int, command: Sequence[str]) -> list[Refusal]:
    """What may have made a command fail, the likeliest first."""
    words = re.sub(r"[-_.]+", "-", " ".join(command).lower())

    def unasked(refusal: Refusal) -> tuple[bool, bool]:
        target = parse_target(refusal.package)
        name, version = (
            re.sub(r"[-_.]+", "-", it or "") for it in (target.project, target.version)
        )
        return name not in words, version not in words

    refused, left_out = service.withheld.since(mark, pid)
    # An installer says by itself that a name is unknown, unless its index was not asked.
    known = [refusal for refusal in refused if refusal.cause is not Cause.UNLISTED]
    elsewhere = [refusal for refusal in refused if refusal.next_step.startswith(MAYBE_ELSEWHERE)]
    return known + sorted(left_out, key=unasked) + elsewhere
