"""Asking whether a suspect beat was only misdated, where no records can show that."""

from keelmirror.client.selection.jobs import Attempt
from keelmirror.errors import BadAnswer
from keelmirror.verify import proofs
from keelmirror.verify.forks import MISDATED
from keelmirror.verify.leaves import settings_prefix
from keelmirror.verify.proofs import Proof
from keelmirror.verify.state import TrustedState
from keelmirror.wire import frames, messages
from keelmirror.wire.http import Caller
from keelmirror.wire.messages import Ask, Head, Known, decode

_LIMITS = {kind: frames.LIMITS[kind] for kind in (frames.HEAD, frames.PROOF, frames.END)}


async def ask_misdated(caller: Caller, trusted: TrustedState, attempt: Attempt) -> None:
    """Apart from other proofs, since this one is under a beat that the client cannot take yet."""
    prefixes, patience, parts = [settings_prefix(MISDATED)], attempt.patience, {}
    ask = Ask(Known.of(trusted.root.version, 0, 0), [], prefixes, [])
    async with caller.open(attempt.place.url, messages.FETCH, ask, patience=patience) as reply:
        async for arrived in frames.read_frames(reply.content, patience, _LIMITS):
            for kind, content in arrived:
                if kind in parts:
                    raise BadAnswer("an answer's frames are out of order")
                parts[kind] = bytes(content)
    head = decode(parts.get(frames.HEAD, b""), Head)
    proof = decode(parts.get(frames.PROOF, b""), Proof)
    (answer,) = proofs.verify(head.beat.says.root, prefixes, proof, {})
    trusted.take_misdated(head.beat, head.roots, answer.leaves)
