"""Questions that an installer has for upstream and the catalog cannot answer, such as audits."""

from typing import Annotated

import msgspec

from keelmirror.verify.leaves import Packed
from keelmirror.verify.seals import Seal
from keelmirror.wire.messages import encode
from keelmirror.wire.wants import Why

QUERY = "/v1/query"  # UpstreamQuery; UpstreamReply. A mirror passes it to intake
# Kinds of every ecosystem. JSON: the versions of those projects that the default upstream has.
KNOWN_RELEASES = "known releases"  # it is asked only for names that it lists, or has supplied
ASKED_RELEASES = "asked releases"  # it is asked for any that is not reserved
# JSON: the SHA-256 of the default upstream's files of these names, in hex. It is empty for one that
# upstream lacks, and null for one that is still being downloaded.
ASKED_DIGESTS = "asked digests"
UNPACKED = "unpacked"  # of images: a stopped layer's unpacked digest, or empty until it is known
PRESENT = "present"  # JSON: those admitted copies whose bytes their upstreams still have
STILL_COMPARING = b""  # in place of that: ask again. An earlier release takes it for no answer
STALLED = "upstream has sent nothing lately"  # likewise, as a trouble, if it has come no further
STILL_PRESENT = "still present"  # as PRESENT, for copies that are pruned. Since 0.6.1
QUERY_SECONDS = 15.0  # for intake
MAX_SUBJECTS = 20_000
MAX_PRESENT = 16  # subjects of that kind
MAX_QUERY = 4 << 20
MAX_REPLY = 16 << 20
MAX_ENCODED = MAX_REPLY + 4096

Word = Annotated[str, msgspec.Meta(max_length=256)]


class UpstreamQuery(Packed, frozen=True):
    """It has no URL, so nobody can use intake's credentials to read anything else."""

    ecosystem: Word
    kind: Word  # one of the ecosystem's queries
    subjects: Annotated[list[str], msgspec.Meta(max_length=MAX_SUBJECTS)]  # package URLs


class UpstreamReply(Packed, frozen=True):
    body: bytes | None  # None if upstream has no such document, or is not told of the name
    trouble: Why = ""  # why upstream could not be asked
    seal: Seal | None = None

    def subject(self, query: UpstreamQuery) -> bytes:
        """What intake signs, so that no mirror can make an audit pass."""
        return b"query" + encode((query, self.body, self.trouble))
