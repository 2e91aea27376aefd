"""The policy's warnings for a command, of files that it will refuse once their grace has ended."""

from keelmirror.agent.state.commands import Command
from keelmirror.agent.state.service import Service
from keelmirror.client.freshness.refusals import warning_lines
from keelmirror.ecosystems.targets import Target
from keelmirror.verify.leaves import Entry


def warnings(service: Service, command: Command) -> list[str]:
    """Of the files that it was sent, and of those that its installers have locked."""
    files = service.withheld.sent_since(command.began, command.process.pid)
    facts = service.client.link.facts
    known = filter(None, map(facts.get, [*facts.with_holds]))
    if held := [it for fact in known for it in fact.leaves if type(it) is Entry]:
        plans = (it.plan for it in (command, *command.below) if it.plan and it.installs)
        locked = {pin.release for plan in plans for it in plan.locked for pin in it.pins}
        files += (it for it in held if Target.of(it).release in locked)
    return warning_lines(files)
