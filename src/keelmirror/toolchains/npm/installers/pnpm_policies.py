"""Sparing pnpm the listings that it would ask for only to check what it does not install.

From version 11 on, it holds every locked package against its listing, also another platform's.
While intake or upstream is down, the catalog cannot get a listing that nobody has needed before.
"""

import asyncio
import json
from contextlib import suppress
from pathlib import Path

from keelmirror.config import user_folder
from keelmirror.ecosystems.pins import Holding
from keelmirror.ecosystems.targets import Target
from keelmirror.errors import Cause, KeelError
from keelmirror.toolchains.installers.agent_services import AgentServices
from keelmirror.toolchains.installers.installer import Invocation, Plan, spelled_once, spellings
from keelmirror.toolchains.npm.scan.project import PNPM_WORKSPACE, settings

PATIENCE = 5.0  # seconds, for upstream's listings
_EXCLUSIONS = {
    "pnpm_config_minimum_release_age_exclude": "minimumReleaseAgeExclude",
    "pnpm_config_trust_policy_exclude": "trustPolicyExclude",
}


async def spare_listings(agent: AgentServices, *, plan: Plan, call: Invocation) -> list[Holding]:
    for locked in plan.locked:
        releases = {it.release for it in locked.pins if it.release and not it.local}
        omitted = {
            it for it in releases - {*plan.prefetch} if plan.prefetch and it.ecosystem == "npm"
        }
        unproved = [it for it in {it.whole for it in omitted} if not agent.listings.has(it)]
        refusals, lacking = await asyncio.gather(
            agent.client.verdicts([*releases], seeks_stops=True), _unlisted(agent, unproved)
        )
        if any(it.cause is Cause.REVOKED for it in refusals):  # no listing has it, so it would stay
            plan.env |= spelled_once(call.env, {"pnpm_config_trust_lockfile": "true"})
        if lacking:
            with suppress(TimeoutError, KeelError):
                async with asyncio.timeout(PATIENCE):
                    await agent.listings.lookup(lacking)
            names = {it.project for it in await _unlisted(agent, lacking)}
            ours = sorted(f"{it.project}@{it.version}" for it in omitted if it.project in names)
            lists = {it: [*_own(call, locked.path.parent, it), *ours] for it in _EXCLUSIONS if ours}
            plan.env |= spelled_once(call.env, {key: json.dumps(it) for key, it in lists.items()})
    return []


async def _unlisted(agent: AgentServices, projects: list[Target]) -> list[Target]:
    refusals = await agent.client.verdicts(projects) if projects else []
    return [projects[it.position] for it in refusals if it.state == "unlisted"]


def _own(call: Invocation, root: Path, variable: str) -> list[object]:
    """The user's list, which the variable would replace."""
    config = user_folder(call.env, "XDG_CONFIG_HOME", ".config") / "pnpm/config.yaml"
    values: list[object] = [call.env[it] for it in spellings(call.env, variable)]
    values += (settings(it).get(_EXCLUSIONS[variable]) for it in (root / PNPM_WORKSPACE, config))
    value: object = next((it for it in values if it not in (None, "")), [])
    if isinstance(value, str):
        with suppress(ValueError):
            value = json.loads(value)
    return value if isinstance(value, list) else [value]
