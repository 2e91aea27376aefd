# A stop that arrives during a build

## The rule

A build is one process of Cargo, Go, Maven or Gradle, with all below it. The gate notes each package that a build reads. Once one of those is stopped, no program starts below that build, Maven opens no further archive,
and Gradle begins no further task. If the build was in its last step and succeeds, its command still ends with the refusal, unless the command has since started that tool again.
The next build starts with nothing read, so a script may repair its lockfile and build again.

The rule ends at the step that is under way, as it does for any code that is loaded: keel kills nothing. A Gradle daemon of an earlier command finishes its last task with exit 0, since its gate does not know when a build has ended.

## The problem

The gate judges a package when it is read, and a build tool does not read again what it has compiled or loaded. [The first fix](bugs/cargo-links-crate-stopped-mid-build.md) noted the names of cached crates for a whole command.
That could cover neither vendored crates nor scripts. Each real tool was paused between compiling and linking or packaging, and the package was revoked (`tests/installers/test_late_stops.py`). **Go, Maven and Gradle all went on**, and 12 of those 14 tests failed before this change.

## How

| Question | Answer | Why |
|---|---|---|
| What is noted? | The pins that the agent has read from the folder or the archive, which it sends with its verdict | A stop takes a package out of keel's caches, so its path says nothing later. A vendored folder may have any name |
| How does the gate see who reads? | A package's folder gets no entry in the table until each running build of its ecosystem has read it. A new build ends the entries | The table answers inside the program. One paused open for each package is enough |
| Whose is a Gradle daemon's read? | Its current build's. The init script touches a file when a build begins, which the configuration cache repeats | A daemon's earlier builds may have used other packages |
| When is a build judged again? | At once on word of a stop, at its next step if the verdicts have been forgotten since, and at its command's end | One question for all its packages |

Two builds of one ecosystem that run at once below one gate pay a paused call for each file of a package that only one of them reads.

A JVM starts each program through `jspawnhelper`. At first that was denied too, so a daemon that had once used a stopped jar could not mark the start of its next build. Two older tests showed it.

## Not chosen

| Option | Why not |
|---|---|
| Kill the build on word of the stop | It would also end a server that `go run` or `gradle bootRun` has started, even for a short hold, and an idle daemon |
| Note the reads for the whole command | It refuses a script that repairs its lockfile |
| Judge the lockfile again | It names what other platforms need, and Maven has none |
| Deny a daemon every archive, as Maven is | It loads its own classes between two builds, and a class that failed to load stays broken |
| Start a program before each of Gradle's tasks, to be denied as Cargo is | Milliseconds for each task, where opening an archive is one paused call |
