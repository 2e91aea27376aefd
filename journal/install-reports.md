# Install reports

## The problem

`keel who` reads the mirrors' access logs, so it missed a machine that had installed a worm from a restored cache. Only the machine knows what it installed.

## The rule

Each `keel install` and `keel run` tells one mirror its packages. That never fails the install, and holds it up for at most 0.1 s. An answer is complete only if every mirror
vouches for its records, and every machine that fetched the package has reported it. A machine that neither downloads nor reports is not seen.
[The specification](../spec/inventory.md) has the details and the current figures.

## Choices

These were decided by reasoning. The options that lost were not built.

| Question | Chosen | Instead of, and why not |
|---|---|---|
| Storage | SQLite, with one record for each list and place | The access log's segments. Those spell each list out again, and grow with every repeated install |
| What a list has | Names, versions and short digests | Catalog keys, which cannot name a package that the catalog lacks |
| When a mirror confirms | After its commit | From memory. A kill would lose reports that machines had already deleted |
| Short-lived machines | A process's first report is waited for, briefly | No wait, which loses the report of a container that ends at once. A full wait costs a far machine one or two round trips |
| A mirror that is down | It has copied its records to one other | The client telling two mirrors, which doubles the fleet's handshakes |
| `keel run` | What the gate has judged | Lockfiles, which `npx` and `pip install NAME` lack. The price is that a tool's own packages are listed: 146 for npm |
| "Is it still there?" | Not answered | A later install in that folder may be another container's, and a false "removed" is worse than none |

## Measured changes

All runs were on a busy machine, and old and new did not take turns.

- The first answer had a row for each set of matching packages. A list of 1,100 releases over 40,000 machines took 20.3 s (19.9-22.8). With one row for each folder it takes 7.5 s (7.3-8.1).
  A package that everybody has took 7.0 s before and 6.2 s after. The commit "Give one row for each folder in keel who --installed" removed the first design.
- That commit also dropped an index of digests. A new list cost a mirror 18.7 ms before and 16.7 ms after. Known lists, which it does not affect, went from 3.5 to 2.8 ms, so no gain is shown.
- The guess was 0.3 ms of a mirror's CPU for a report. In a tight loop the transaction does take 0.14 ms. But a whole report takes 2.8 ms at 21 a second, and 0.43 ms when many share a commit.
  The rest was not profiled. Waking a thread for each report is the first suspect.

## What an install pays

`Reporter.report_files` was timed by itself on an open TLS connection over loopback, once for a new list and 20 times for the known one. Only a process's first report waits for the mirror.

| Packages | New list (ms) | Known list (ms) |
|---|---|---|
| 20 | 8.6 | 4.3 (3.6-8.2) |
| 1,000 | 28 | 7.6 (5.1-12.6) |
| 4,500 | 77 | 17.5 (6.8-63.4) |

So the aim of no delay at all is missed by that much. Offering the list while the tree is being laid would hide most of a new list's cost.

## Not measured

Whole installs with and without reports, a fleet at peak with them, 120 mirrors, and a query beside full access logs.
