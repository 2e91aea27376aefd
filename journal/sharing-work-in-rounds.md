# Sharing intake's work in rounds

## The problem

Two tests failed now and then in CI, and 20 times of 20 alone on an idle machine. Intake shared work between callers by key. A caller joined work that had
begun before it came, and the result stayed for a second afterwards. So a listing could lack a release that upstream already had, a layer that had been
refused was refused again after its fix was admitted, and a layer that a revocation had dropped was reported as brought.

**The rule.** Callers share only a round that begins after they came. One key's rounds run one at a time, a second apart. When the earlier round ends, the
catalog decides whether another is needed, so a crowd that wants one file still causes one download. Intake judges by a catalog no older than the asker's.

## Options

| Option | |
|---|---|
| Keep no result after the work ends | Both tests pass on an idle machine. It drops the limit on requests upstream, and a caller still joins an older look |
| Forget results when the catalog changes | Not built. It does nothing for listings, where upstream changes and the catalog does not |
| Run a second look beside the first | Not built. The older page could be saved last |
| Ask the leader for its index on every request | Not built. It costs an entry of the log for each request, and fails in an outage |
| Rounds, and the asker's version in the request. Kept | Mirrors of earlier releases drop the new field, and intake then judges by what it has |

A write can still drop a file between intake's answer and the client's proof. No rule at intake prevents that. So a client asks again, twice at most, if something that
intake has not called a miss is lacking and the catalog has changed since it asked.

## The price

A listing that is asked for within a second of another look at that project waits for the rest of that second. Behind a look under way, it waits for two
looks. Its whole wait is still 3 s at most. Time spent waiting for a turn does not count as a sign of a slow upstream.
