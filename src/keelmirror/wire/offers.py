"""A mirror's or intake's offer of a catalog that has writes which a restore lacks."""

from keelmirror.verify.leaves import Packed

OFFER = "/v1/offer"  # POST, to the leader; Head; OfferState. The leader copies the catalog itself
STORES_SETTING = "stores-taken-over"  # among the cluster's: a version of the epoch that has them


class OfferState(Packed, frozen=True):
    merged: int = 0  # the version from which the catalog has all of it
    refused: bool = False  # neither, while it waits or is being merged
