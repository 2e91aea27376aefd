"""Learning of replaced replicas from a mirror."""

from keelmirror.config import CLUSTER_SETTINGS, MOVES_SETTING
from keelmirror.node.membership import Replacements
from keelmirror.node.proved_settings import proved_settings
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.trust.tokens import TOKEN_SETTINGS, auditing_token
from keelmirror.verify.leaves import setting_key, settings_prefix
from keelmirror.wire.http import Caller


async def proved_replacements(
    signed_catalog: SignedCatalog, caller: Caller, url: str, patience: float
) -> Replacements:
    prefixes = [setting_key(CLUSTER_SETTINGS, MOVES_SETTING), settings_prefix(TOKEN_SETTINGS)]
    says, settings = await proved_settings(
        signed_catalog.root(), caller.showing(auditing_token), url, prefixes, patience
    )
    cluster, tokens = (
        {it.name: it.value for it in settings if it.group == group}
        for group in (CLUSTER_SETTINGS, TOKEN_SETTINGS)
    )
    return signed_catalog.membership.read(says.version, cluster.get(MOVES_SETTING), tokens)
