"""Reading leaves from a mirror, whose word counts only with a proof."""

from keelmirror.errors import BadAnswer
from keelmirror.verify import beats, proofs
from keelmirror.verify.leaves import Leaf, Setting
from keelmirror.verify.roots import Root
from keelmirror.wire import frames, messages
from keelmirror.wire.http import Caller
from keelmirror.wire.messages import Ask, Head, Known, decode


async def proved_settings(
    root: Root, caller: Caller, url: str, prefixes: list[bytes], patience: float
) -> tuple[beats.Statement, list[Setting]]:
    says, leaves = await proved_leaves(root, caller, url, prefixes, patience)
    return says, [leaf for leaf in leaves if type(leaf) is Setting]


async def proved_leaves(
    root: Root, caller: Caller, url: str, prefixes: list[bytes], patience: float
) -> tuple[beats.Statement, list[Leaf]]:
    """With the beat that proves them, which may be of any age."""
    ask, sent = Ask(Known.of(root.version, 0), [], prefixes, []), dict[int, memoryview]()
    async with caller.open(url, messages.FETCH, ask, patience=patience) as response:
        async for arrived in frames.read_frames(response.content, patience):
            sent.update(arrived)
    if not sent.keys() >= {frames.HEAD, frames.PROOF}:
        raise BadAnswer("an answer lacks its beat or its proof")
    head = decode(sent[frames.HEAD], Head)
    says = beats.verify(head.beat, root.follow(head.roots), whole=True)
    answers = proofs.verify(says.root, prefixes, decode(sent[frames.PROOF], proofs.Proof), {})
    return says, [leaf for answer in answers for leaf in answer.leaves]
