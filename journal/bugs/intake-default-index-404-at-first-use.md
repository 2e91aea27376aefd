# intake-default-index-404-at-first-use

- **Found by:** work on [intake-default-index-404-gives-public-namesake](intake-default-index-404-gives-public-namesake.md).
- **How it showed:** A team's default index that answered 404 from its first use gave a stranger's public package.
- **Cause:** Any default index at which no project had been seen counted as an empty placeholder.
- **Fix:** Only `KEEL_PLACEHOLDERS` makes a placeholder. The marks in the catalog are no longer written or read. [Design](../whose-name-it-is.md).
- **Cost:** Machines with an empty default registry must set the variable.
- **Test:** `tests/intake/test_confusion.py::test_a_default_index_that_says_404_from_its_first_use_gives_no_namesake`

## Why it was left open at first

The earlier argument follows. The fix is the first row of its table.

Take two companies. In the first, machines name an empty registry, so that nothing installs without keel, and `npm install billing` must give the catalog's package.
In the second, the same address is a team's index that has lost its storage, and the same command must fail. The settings, the catalog, the command and every answer that
keel has ever had from that host are equal, so no rule over them can give both results. Only new input can: a setting that names one kind.

| Setting | What it costs |
|---|---|
| Name the empty registries, and believe every other 404 | Every install of the first company fails from the upgrade until that is set, on machines that did as the manual said |
| Name the teams' indexes | Nothing new. Making it an upstream is that setting, and a team needs it anyway, since none of its own packages installs under keel until then |

We keep the second. What remains needs an index that keel has never installed anything of the team's from, and that is broken whenever keel asks it for a listing.

## Tried on paper

Asking an unmarked index for a page during installs from a lockfile would mark it sooner. It would also send requests where the manual promises none, and leaves the same two companies.

## An independent tester's verdict

From reading the argument, the code and its test: the two companies do look alike, so no rule serves both. But that shows a choice, and not that no fix exists.
The table's first row ends the leak, at the price of an upgrade step, and elsewhere the project refuses where one of the two must give. It would break a
released promise: 0.4.0's `spec/intake.md` says that a default index which lacks a name gives the catalog's project. The bug rightly stays listed as serious.
