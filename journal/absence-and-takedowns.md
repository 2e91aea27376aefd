# Absence, takedowns and returns

Two decisions rest on an upstream saying "I do not have it": a name passes to the next upstream, for
good, and an admitted file is held. Reviews of 0.3.0 showed both going wrong. A team's index that
answered 404 for a moment lost 3 of 3 names to strangers, and one that gave empty pages 2 of 2. A Go
module blocked with 403, and 3 of 3 releases deleted under an unchanged list, went on installing.

## One rule had served three questions

[The earlier rule](believing-an-absence.md) believed a ping, or an upstream that had never answered.
That is harmless for the last upstream, where a wrong "not found" passes. So there are now three rules,
by what a mistake costs, over one round of evidence (`intake/witnesses.py`).

| For passing a name on | Trouble |
|---|---|
| Believe the first page | npm's ping answers to a token that has expired. |
| Believe only a known project | A new index blocks every public package, and so does one whose known projects were deleted. |
| A known project, or one from its own list; the first page only if it lists none and has never supplied one | Chosen. A new npm registry with a bad token still looks empty. |

Whether it has ever supplied one comes from the catalog, so it survives an erased folder. The rule
waits for the first scan of the catalog, since intake answers before that has ended.

Reading the code showed two more ways to lose a name. An outage could end between the 404 and the
witness, so the name is now asked for again afterwards. And a caller could join a search for a witness
that had begun before its own 404, so a round is now shared only until it begins.

Maven and Go have no first page. With no substitute, a new team repository would block all public
artifacts until one of its own had been fetched. Any 200 at the top could be a maintenance page, so only a
folder listing counts. Other servers need that one fetch, and the warning says so. Not tried against a real Nexus.

## 403

A maintainer says in golang/go#80655 that proxy.golang.org gives 403 for modules that it has blocked,
and that callers in some countries get it too. In other reports there only the zips fail. So a 403 counts
only for Go, only for a project that came from there, only if no file of the version answers, and only with a
witness. Making it an absence in `web.py` would have been shorter, and would have passed a name that a
private proxy refuses to the public one. For other ecosystems a 403 stays a warning, which no longer says
that nothing is lost. A bucket that answers 403 for a deleted key therefore causes no hold.

## Files under a list that names them

Each look at a Maven or Go project asks for four admitted files in turn, for all if one has gone, and for
all at the first look after a start. It is done in `look` and not in `page`, so a failing HEAD stops
neither admissions nor witnesses. Such projects no longer use their ETag. A list can outlive its storage,
so another file must answer. A store that loses only one kind of file is taken for a removal.
At first one failing HEAD ended the whole look, which hid the project's other removals. Now it gives the warning after the rest
is saved, and only keeps a hold on its own version from ending.

## Returns

A hold ended when a name was listed again. It now ends for a file whose bytes are back, by a hash or
else by a download, and the release's other files get holds of their own in the same write. Where a
person has overruled the release's hold, that stays until all its files are back, so nothing is renewed.

An ETag stood for "the catalog agrees with this page", which a restore makes false. It now counts only with
the removals that it was compared with and the same last repair, and is not kept after a look that changed a hold.

## Left open

That an upstream has shown a sign of life, and that it closes its pages, are still forgotten at a restart
(intake-404s-believed-after-witness, intake-cut-page-holds-after-restart). Both need a mark in the catalog.
No cost here was measured.
