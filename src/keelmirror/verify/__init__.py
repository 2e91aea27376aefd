"""All that a client trusts, with no network, disk or clock of its own.

P1. A client installs only bytes whose digest appears, not revoked, in a snapshot it has verified.
It never accepts metadata older than any version it has already seen.

P3. Any install that starts 90 seconds or more after a revocation is saved refuses that package,
whatever mirror or fallback path the client uses. A client that cannot get metadata fresher than 90
seconds refuses the install instead of guessing.

In the order in which trust flows:

    roots      the offline keys say whose signatures count
    beats      a majority of those say "at this time, the catalog had this root"
    stamps     and tell the time, to a client that does not know it
    bounds     which its timer carries on
    forks      whether two beats can be of one history
    state      the newest of all these: never older (P1), and fresh or useless (P3)
    leaves, merkle, proofs     what that catalog holds under a name
    pending                    and which of those files are revoked without saying so yet
    records, facts             which earlier proofs are still true of it
    verdict    what those leaves say of a file (P1)
    digests    whether bytes are that file's (P1)
    evidence   the last check before anything is released
    seals      beside these: intake's word on what an upstream lacks
"""
