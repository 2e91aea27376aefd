# stop-unhashed-original-spares-copy

- **Found by:** the author of [Stopping every copy](../stopping-every-copy.md). An independent tester fixed one part, and checked the argument for the rest.
- **How it showed:** A copy under another name installed although an advisory covered its original, because intake had never hashed that.
- **Cause:** Intake asked for an unlisted project once, and again only if a feed of changes named it while intake ran. It never asks for a private name.
- **Fix:** Such projects are now looked at in turn, and those with stopped files at each start too. The file `unlisted` has a digest for each file, so a look costs only the page.
- **Test:** `tests/intake/test_stopped_names.py`: `test_a_later_file_is_found_without_a_feed_of_changes` and `test_a_file_that_came_while_intake_was_down_is_found_at_its_start`
- **Status:** Only narrowed. [Still open](../open/stop-unhashed-original-spares-copy.md): the wait for a turn, and the two cases below.

## What the turns cost

Polling had been rejected as costing more than all the rest. That holds for a fixed period, but not for a fixed rate. With 2,000 projects that upstream lacks and no feed of changes, one run made 20 looks in 40 s, and no new version of the catalog. The table is computed.

| Upstream | One look every | Looks a month, at most | With 200,000 projects, of which 2,000 still have stopped files, those wait | The others wait |
|---|---|---|---|---|
| With a feed of changes | 30 s | 86,400, beside [759,000](../sparing-upstreams.md) | 33 hours | 140 days |
| Without | 2 s | 1.3 million | 2.2 hours | 9 days |

With a feed, turns matter only for what changed while intake was down, in a project that had no stopped files. Keeping the feed's position would shorten that, but does nothing for an upstream without a feed.
The order is drawn anew at each start, so that no project is always last.

## What has no fix

**A public namesake.** Take two cases which differ only in the bytes that upstream has under the private name: in one they are those of another package, and in the other they are not.
An advisory gives a name and versions, since OSV's schema has no field for a file's digest. The feeds of changes give no digests either, and the other package's page is the same in both cases. So
only a request with the private name in it tells them apart. Without that, keel either refuses the valid package in the second case, or installs the copy in the first.

| Way around | Against |
|---|---|
| Ask all the same, since a feed has made the name public | A company's own feed names its own packages in the same format, and nothing says which feeds are public. `--reserve` promises that upstream's logs never have the name. An operator's word that a feed is public would allow it, but no default can |
| Hide the request among others | Upstream still gets the name |
| Download the whole registry | Millions of projects, far past its terms, and the name would be among them |

Intake asks for a public feed's other names, so an upstream that compares the two lists can guess which of those are in use here. It learns no name that the feed lacks.

**A deleted file.** The same two cases, and no request at all tells them apart.

In both, an npm tarball that names the original is stopped with it, an advisory of the copy's own stops it, and so does a revocation of the `sha256:`.
