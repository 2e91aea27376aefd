# Valid builds that Cargo, Go, Maven and Gradle were refused, and pages that misled them

## The problem

Testers found about thirty cases with nothing revoked in the build. Most had one of three causes:

1. **A page that did not follow from the catalog,** or that guessed: an upload served as it came, the order of builds, where a classifier ends.
2. **A refusal by forecast:** of the versions that Maven would choose, the crates that Cargo would take, the modules that Go would ask for.
3. **A list of what is allowed** where the tool allows anything: names, entities, the files in a home.

## What was chosen

**Refuse where it is taken.** A profile's version is left to the agent. A vendored crate is judged by the lockfile at the checkpoint, which
the test shows for a feature that makes Cargo resolve again. A Go with its own `GOPRIVATE` is made to ask the agent, and gets 403 for a private
module. A 404 would have been simpler, but Go takes that for "no newer version".

**Pages.**

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which build of a snapshot is newest | Timestamp and number; where they disagree, the upload's time | The number alone starts again after a purge. The upload's time alone need not follow either in an import |
| Where a classifier ends | Every split is listed | Keeping the uploaded page needs a stored file for each deploy, and does nothing for imports |
| When a version is whole | A POM, and code unless the POM promises none | Waiting for the uploaded page would hide what `keel publish` and imports bring |
| A snapshot with no allowed build | Its page names a stopped one | A 404 would start the numbers again, and send Maven to another repository |
| A stopped version's retractions | The list leaves them out | Listing the stopped version would make it `@latest` again |
| A checksum database that upstream lacks | A redirect, once intake says that the module is the default upstream's | No longer claiming it would let Go tell it reserved names |

**In an outage, 404 needs evidence from admitted bytes:** a POM's packaging, or a folder in a module's zip. Everything else stays 503.

**Gradle's build cache** goes past the agent only on a connection that its own client opens, which the init script sees from the stack.
Going by the host was rejected, because one server may be a repository too.

**A Cargo by its path that would lack the user's settings is refused.** Cargo skips its home's settings only if the home is the very folder
that it has found above the project, which a folder of links never is. So one home cannot serve both sides, and a variable would be joined
to the lists too. In the other direction the lists are read twice, which remains.

**A wrong guess:** Java's own certificates made keel's trust store depend on `JAVA_HOME`, which Maven's script sets. A Maven that was started by
its path was then refused for "its own" store. The existing tests of paths showed it, and any store of keel's is now accepted.

The costs in time were not measured.

## What a tester then found

Five regressions and one gap. In each, a fix had taken one case for all: the project's lockfile for a package's, `build.rs` for all that Cargo
finds by itself, a missing POM for a cut deploy, a POM's packaging for proof that there is no jar, a retraction for one that leaves a version,
and a shell's first plain word for its script.

Undoing the 404 in an outage would have brought back the refusal of every plug-in marker, so intake now looks for the jar. On a 503 Gradle may
still end with exit 0 and without it, as it did before these fixes, but it asks again afterwards.

Not changed:

- A rustc that a script starts outside Cargo, with its own `RUSTC_LOG`, writes its log to the leased file, where it is lost: 0 of 658 lines
  were shown. Without that variable a revoked crate runs, which is worse.
- A release that is deployed without a POM is in no range if other releases have one (by reading). It looks the same as a cut deploy.
- A Go by its path with its own `GOPRIVATE` tried to get a revoked private module from its repository, for `go install PUBLIC@VERSION` of a
  module that requires it. No repository answered in that trial.

## What stayed open at first

None of these was tried in code. [The next entry](unused-stops-in-maven.md) fixes all three.

- **maven-losing-pom-fails-build.** Maven asks in the same way for a loser's POM, a parent and a BOM, and the last two are the payload.
  Lending every POM breaks P1. A made-up POM without dependencies would fail as a parent, but import as an empty BOM with exit 0, and
  would outlive a hold in the cache.
- **maven-revoked-snapshot-stops-later-builds.** A revocation has no time in the catalog, so "the builds before it" needs a new stored field.
  Stopping only the known builds would let an earlier one that nobody has asked for install.
- **maven-unused-local-file-refuses-build.** Maven reads a `file:` repository unseen, and can run a plug-in from it before any check at the end.
  It needs an extension inside Maven, or a filtered copy of the folder.

## Leads

- The plug-ins of a group with one part were 404. That was true, and is fixed: tests/maven/test_pages.py::test_a_group_of_one_part_has_plugins.
- A repository that answers 403 for missing files. As an upstream, see maven-probe-for-unneeded-file-fails-build. As a repository that is no
  upstream, the agent takes its 403 for "cannot tell" and refuses the catalog's namesake (by reading). That must stay: the same answer comes for
  a private file and a wrong login.
- A Cargo before 1.75 that is started by its path was not run.
