"""Learning of replaced replicas from a mirror, whose word counts only with a proof."""

from keelmirror.config import CLUSTER_SETTINGS, MOVES_SETTING
from keelmirror.errors import BadAnswer
from keelmirror.node.membership import Replacements
from keelmirror.node.signed_catalog import SignedCatalog
from keelmirror.trust.tokens import TOKEN_SETTINGS
from keelmirror.verify import beats, proofs
from keelmirror.verify.leaves import Setting, setting_key, settings_prefix
from keelmirror.wire import frames, messages
from keelmirror.wire.http import Caller
from keelmirror.wire.messages import Ask, Head, Known, decode


async def proved_replacements(
    signed_catalog: SignedCatalog, caller: Caller, url: str, patience: float
) -> Replacements:
    root, sent = signed_catalog.root(), dict[int, memoryview]()
    prefixes = [setting_key(CLUSTER_SETTINGS, MOVES_SETTING), settings_prefix(TOKEN_SETTINGS)]
    ask = Ask(Known.of(root.version, 0), [], prefixes, [])
    async with caller.open(url, messages.FETCH, ask, patience=patience) as response:
        async for arrived in frames.read_frames(response.content, patience):
            sent.update(arrived)
    if not sent.keys() >= {frames.HEAD, frames.PROOF}:
        raise BadAnswer("an answer lacks its beat or its proof")
    head = decode(sent[frames.HEAD], Head)
    says = beats.verify(head.beat, root.follow(head.roots), whole=True)
    answers = proofs.verify(says.root, prefixes, decode(sent[frames.PROOF], proofs.Proof), {})
    settings = [leaf for answer in answers for leaf in answer.leaves if type(leaf) is Setting]
    cluster, tokens = (
        {it.name: it.value for it in settings if it.group == group}
        for group in (CLUSTER_SETTINGS, TOKEN_SETTINGS)
    )
    return signed_catalog.membership.read(says.version, cluster.get(MOVES_SETTING), tokens)
