# Builds that escaped `keel run`

## The problem

Testers found 25 ways in which Cargo, Go, Maven or Gradle built with revoked or foreign code and exited 0. They had three causes:

1. **One hook in one variable,** which scripts replace: `MAVEN_OPTS`, `GRADLE_OPTS`, `CARGO_HOME`, `GOENV`.
2. **A forecast of what the tool would read:** which hosts are Gradle's repositories, which files are its dependencies, what a
   property expands to, which cache an option names.
3. **Nothing looked at what came into a vetted cache past the agent.**

## What was chosen

**A second hook for each tool,** in a variable that scripts rarely touch.

| Tool | Chosen | Rejected, and why |
|---|---|---|
| Maven | All settings also in `MAVEN_DEBUG_OPTS`, which its script adds last. So the build works, and is not just refused | `JAVA_TOOL_OPTIONS` makes every JVM print a line, which breaks scripts that read `java -version` |
| Gradle | The checkpoint also in `JAVA_OPTS`. One with its own home is refused. By name it gets `--gradle-user-home`, which counts before all else | The same |
| Cargo | A rustc wrapper. Cargo asks `rustc -vV` before it resolves, once its cache of that answer is off | `strace` showed no other file that a variable of Cargo's own makes it open. A wrapper that vets only compilations misses a warm `target` |
| Go | `TEST_TELEMETRY_DIR`, whose file `mode` Go opens as it starts | With `GOENV=off`, `strace` showed nothing else that a variable steers. `-toolexec` needs `GOFLAGS`, which such scripts replace too |

Go's variable is not documented, and exists from 1.23 on. The matrix will show if it goes.

**Judge where it is used, instead of forecasting.**

- The agent reads every request of Gradle's. The catalog answers what it knows, and the rest is passed on, with archives judged by
  digest. Taking every host for a repository, as for Maven, would refuse build caches, JDKs and Node's archives.
- Gradle asks Java's `ProxySelector` for each connection, so the init script installs one. Properties can be set again at any time.
- Each task's input archives are judged in an `onlyIf`. A `doFirst` would change the task's key in the build cache, and would not run
  for a task that is up to date. A listener on all resolutions also sees the files of subprojects and of scripts' own classpaths.
- Cargo and Go are vetted at the checkpoint even after their shim. Cargo has downloaded by then, and Go's children keep the checkpoint.
- The agent looks into Go's `file:` proxies when Go asks for a file, so it judges just the zip that Go is about to read.
- Go keeps the address of the team's proxy, so the comparison of namesakes and the login work as for any installer. Carrying that
  address inside the agent's would have lost `.netrc`. Go sends loopback to no proxy, unless the host ends in a dot.
- `cargo publish` is a vetted `--dry-run` and then `--no-verify` on the user's own network. Sending the upload through the agent
  needs each registry's real `api`, and Cargo's wait for the index would ask the catalog, which may hold new versions back.

**What came past the agent is judged.** Unserved files in the caches of Cargo and Gradle are reviewed before each build, as Maven's
and Go's were, and Maven and Gradle exit 3 if a stopped one came in while they ran.

**For Maven a forecast remains,** and is made to err on the safe side: every profile's value of a property counts, the local
repository is always stated on the command line, and settings that cannot be found refuse the build. An extension inside Maven would see the
true files, but it needs a compiled class in the package, or a compiler at run time. It was not tried.

**A stop takes less out of Gradle's home:** one version, and the daemons' register. What Gradle derived from a jar it finds only through that
jar or a cached configuration, and the latter now depends on the time of the last eviction. Before, only the loss of its key invalidated it.

## Wrong guesses

- Maven's options were read with the first definition winning. That was harmless until `JAVA_TOOL_OPTIONS` was read too, and then it refused a valid build.
- Judging every file in Gradle's cache by its folder's name refused for an `ivy.xml`, which Gradle also reads of versions that lose.

## What is left

- A script that replaces every hook of a tool. Only `--isolate` closes the network then.
- A `file:` repository that only a downloaded POM names, if it holds the working folder, is judged when Maven has ended, and so after use.
  So is a repacked jar from an Ivy repository that is stopped by name alone.
- A jar that a Gradle task reads without declaring it, and that is no dependency.
- A Cargo with its own home and no lockfile that copies from a `file:` address.

Each new path was played alone against the code before these changes, and leaked. The costs in time were not measured.

## After an independent test

Six bugs were fixed, each with its own entry. These were reproduced and stay, since the leak that each closes is worse:

- `JAVA_OPTS` is never empty. `-XX:CompileCommandFile` in it would displace no security settings, but Java would read the leased
  file's certificate as commands. `-Dgradle.user.home` in it would miss `-g`. Neither was run.
- Gradle's build cache gets no client certificate, and `allowUntrustedServer` has no effect. Passing that host on undecrypted
  would also pass on its Ivy and scripts' repositories, as where one server is both.
- `go mod tidy` is refused if a script sets `GOPRIVATE` and starts Go by its path. Its `GOPROXY` is past changing by then.

A false lead: Gradle fails on a file dependency whose closure reads what its `builtBy` task writes. It does so without keel too.

## Scripts that replace both hooks, and a library's folder

**Cargo has a third hook,** since CI with sccache sets both `CARGO_HOME` and `RUSTC_WRAPPER`. Cargo 1.96.0 also sends `rustc -vV`
through the wrapper for workspace members, so keel sets that too. Where keel's first wrapper is in force, it takes the other out of the
arguments. Behind a script's own wrapper, it finds Cargo among its ancestors.

- Tried by hand with sccache 0.11.0: the valid build ran, its dependency was a cache hit after `target` was erased, and the revoked one was refused.
- `CARGO_BUILD_RUSTC` was not tried. Build scripts would get keel's script as their compiler, and a compiler cache would see it for every crate.
- sccache compiles in a server that has no Cargo above it, so the hook could not find the wrapper that `build.rustc-workspace-wrapper` names.
  That pair is refused, with the variable that works. Dropping the user's wrapper in silence would be worse.
- Left: `cargo clippy` names its own wrapper for members, so with a script's own home and `RUSTC_WRAPPER` it has no hook (by reading, not run).

**A library's `file:` repository is judged whole** when its POM is served or found in the cache, as a project's own is. Judging only that POM's
dependencies would refuse less, but a parent often names the repository and its child the dependency, and the project may choose other versions.
A folder that holds the working folder is left to the check at the end, or `file:///` in a stranger's POM would have the whole disk read.

**The first search for a third hook of Gradle's failed.** A script that sets `JAVA_OPTS`, `GRADLE_OPTS` and
`GRADLE_USER_HOME` and starts Gradle by its path got a revoked jar. With Gradle 9.3.1 and Java 21:

| Candidate | Result |
|---|---|
| The start script's other variables | Of the caller's settings it reads only `JAVA_HOME` and `PATH` besides. Scripts set those too, and a false `JAVA_HOME` would reach every Java tool |
| `GRADLE_RO_DEP_CACHE`, with a link to the leased file in it | Under `strace`, two builds opened no file there: one with an empty folder and a `file:` repository, one with a filled folder and a warm home. Each also printed that the feature is incubating |
| `JAVA_TOOL_OPTIONS`, `JDK_JAVA_OPTIONS`, `_JAVA_OPTIONS` | Java reads them, but with each, `java -version` starts with a line about the variable. That breaks valid scripts which read the first line |

Adding to `JAVA_TOOL_OPTIONS` only where the user has set it would print no new line. It was not done: it would close the leak on the tester's
machine, which sets that variable, and on few others. `--isolate` closes the network for such a script, but not its own cache.

## A last hook for Gradle, and for clippy

**Gradle: a shim of `uname`.** The search above looked only at variables. The start script also runs programs from `PATH`, before Java.

| Program | Result |
|---|---|
| `xargs` | It prints the JVM's options, so a shim could add the checkpoint. But a shim in `sh` drops exported functions, which `xargs bash -c` needs, and older scripts do not run it. Not tried |
| `tr`, `sed` | Scripts call them in loops. Not tried |
| `uname` | Chosen. It is called rarely, and starts nothing. It cannot change the options, so it asks the agent and kills its parent if the home is not vetted |

It asks only if neither variable has the checkpoint and its parent's command line names `gradle` or `gradlew`. `JAVA_OPTS` keeps its hook,
since a script that sets `GRADLE_OPTS` and its home may also put `/usr/bin` first. Dropping it would trade that leak for
maven-java-opts-drop-script-defaults, which so stays open: no value is empty for `${JAVA_OPTS:-...}` and also carries an option.

**Clippy: the compiler's log.** `strace` of `cargo clippy` 1.96.0 with the script's own home and wrapper showed what is opened before a build script runs.

| Candidate | Result |
|---|---|
| `SSL_CERT_FILE`, `OPENSSL_CONF` | Cargo opens both, but so does every program that uses OpenSSL |
| `CARGO_HTTP_CAINFO`, `GIT_CONFIG_GLOBAL` | Not opened in an offline build |
| `CARGO_BUILD_RUSTC` | Clippy's driver gets it as an argument and never runs it. For dependencies it would miss a warm `target` and a compiler cache's hits |
| A shim of `cargo-clippy` | Lost as soon as a script puts Cargo's folder first on `PATH` |
| `RUSTC_LOG_OUTPUT_TARGET` | Chosen. Each compiler opens it, also for `-vV` and without `RUSTC_LOG` |

It is opened with `O_TRUNC`, so it has a leased file of its own: at the shared one it would erase the settings that a Go is about to read.
Keel's wrappers unset it, so that only a compiler outside them waits. It also covers a script that replaces both wrappers by itself.

## Java and rustc wait at the leased library

The hooks in `JAVA_OPTS` and `RUSTC_LOG_OUTPUT_TARGET` each changed what other programs do, and a script that put `/usr/bin` first and
set Gradle's three variables met no hook at all. Meanwhile Bun and npm had got a leased library in `LD_LIBRARY_PATH`. `LD_DEBUG=libs`
showed what each program looks for there:

| Program | Looks for, besides libc and libm |
|---|---|
| conda-forge's Java 21 | `libdl.so.2`, `libpthread.so.0`, `librt.so.1` |
| Debian's Java 17 | `libz.so.1`, `libstdc++.so.6`, `libgcc_s.so.1` |
| Cargo, rustc and clippy-driver 1.96 | `libdl.so.2` and others |

With `libdl.so.2` alone the leak stayed, since `/usr/bin` first also chooses Debian's Java. `libz.so.1` was rejected because git, curl and the
assembler load it, so `libstdc++.so.6` is leased too. Every C++ program below `keel run` now waits for the agent as it starts. Both old hooks are
deleted. The suite has only the portable Java; Debian's was run by the bug's script.

- Gained as well: a Maven whose script replaces both its variables is refused, and so is `cargo vendor` from a job's own home, which starts no compiler.
- Lost: a script that replaces `LD_LIBRARY_PATH` outright, or a musl system, no longer has these two hooks. Gradle keeps the shim of `uname`,
  and the launcher's search among its descendants now includes Java and Cargo. Clippy with its own home, wrapper and library path has none.
- A distribution's Cargo was not run. It may load neither library, and then its `cargo vendor` is not seen.

**What that cost C++ programs.** With about 900 processes and a load of 40 to 80, on four shared cores, 200 starts of an empty C++ program took, in seconds:

| | Without keel | Each waits | A crowd is let past |
|---|---|---|---|
| One at a time | 0.5 to 0.6 | 3.7 and 5.7 | 1.2 |
| Four at a time | 0.3 to 0.6 | 3.1 and 2.8 | 0.6 |

The last column had 760 processes. With six test workers on the same cores, 500 starts still took 11.4 s in place of 2.1 s.
Of each wait, 7 ms of processor time went on the search through `/proc`. Asking `/proc/locks` who waits took 386 ms.

- Not leasing the library would have let a revoked jar in again, since Debian's Java looks for nothing there that other programs do not. The launcher's
  watcher could take over, but a `keel setup` shell has none.
- `$ORIGIN` in `LD_LIBRARY_PATH` could pick out Java's folder. It was not built: scripts `eval` that variable, and a Java that is installed later would be missed.
- Chosen: after eight needless waits in close succession, the link is moved aside for 0.1 s. Then it is put back, and the agent vets those that have
  passed, as they run. That is a race, but only in such a crowd, and Java takes far longer to reach a package. Beside an endless loop of C++ programs, a
  Gradle on Debian's Java with its own variables and home was refused 6 times of 6. That proved little, since it was also refused without the closing search.
  A Java with Gradle's mark that only sleeps for 1 s was ended 15 times of 15 with that search, and never without it. A rustc that ends within that moment is not seen.

**A Go with its own `GOPRIVATE`** was led to the agent only if its command line named a private module, or it had a project. But a public
module can require a private one. Any such Go that chooses versions is now led there. With its own `GONOPROXY`, which the checkpoint cannot
override, it is refused, also for a public module that needs nothing private.

**Two paths of the matrix pass by refusing:** a Maven or Gradle that a script starts by its path with its own cache. A paused JVM has read its
options, so its cache cannot be moved. Judging that cache where it lies would mean erasing from the user's folder or refusing for unused files,
and Gradle's init script would have to be written into it. They stay refused, and the refusal names the way that works.

The init script's fallback for an older agent had already been deleted.

**Below `go run`,** a Go without `GOENV` met no hook, since the shim took `TEST_TELEMETRY_DIR` away so that compilers would not pause. The commands that
run programs now keep it, and a `-toolexec` takes it from the compilers alone. With a `-toolexec` of the user's, each compiler pauses.

**Java reads the leased file's path as a URL,** so with `%2F` in it, it found nothing and went on. Such a path is no longer named, and the JVM waits at the library.
