# Stops that failed Maven builds which did not use them

## The problem

Three kinds of valid build failed: one whose library names a stopped version that loses, one with an unused stopped file in a folder, and one
with an upstream's fixed build of a revoked snapshot. [An earlier entry](valid-builds.md) thought that each needed something new: an extension
inside Maven, or a stored field. None did.

## The POM of a version that loses

Maven asks in the same way for a loser's POM, a parent and a BOM. But it takes the answers differently.

| Answer | Result |
|---|---|
| 403 | Fails all three |
| The real POM | Breaks P1. Not tried |
| A made-up POM | Would import as an empty BOM with exit 0. Not tried |
| 404, chosen | A dependency's POM is only a warning. A parent, a BOM, a winner's jar and a dependency of type `pom` all failed the build, with the reason |

A missing POM hides its dependencies, so the jar must never come without it:

- The 404 is given only if every file of the release is stopped, and only to a Maven under `keel run`.
- Maven believes a 404 for a day. Its records are erased before each build, unless the catalog allows the release and that has no POM. So a
  loser that upstream really lacks is asked for in each build.
- If a hold ends during a build, which then gets the jar, the command fails when it has ended.

A wrong guess: the advice about `dependencyManagement` was only in the POM's refusal, which the jar's then replaced. Both have it now.

## An unused file in a folder

**Gradle** reports what each configuration resolves. If a `flatDir` has a stopped file, that report now includes modules' files.

**Maven** uses a `file:` repository's file only after copying it into the local repository, which is keel's. A folder in the copy's place makes
the copy fail. That works under any update policy, for plug-ins, and for repositories that only a library names.

- A filtered copy of the repository would need a mirror in the settings, which a paused Maven cannot be given. Maven's own record of "not found"
  is ignored under `-U`. Neither was tried.
- The first version kept a block for as long as the stopped file existed. That would fail other projects which take a valid file of the same name
  from elsewhere, so a block now lasts only while a build needs it.
- Maven says only that a folder is in the way. It asks the agent too, which gives the reason. A test showed that it does not if it remembers a 404, so that
  record is erased. With a `file:` mirror it never asks, and the reason comes at the end.
- Still refused as a whole: a `-SNAPSHOT` file, since `mvn install` of the fix needs that name, and a build that may go past its local repository.
  A stopped POM in a folder still fails a build in which it loses.
- Open: while a build needs a block, the machine's other builds are refused a valid file of that name. It takes a copy with other bytes, stopped by digest.
  Three more ways were weighed, and none built. A local repository for that build alone would lack what `mvn install` has put into the shared one. The valid jar in
  the block's place would give that build other bytes than it names. Refusing that build as a whole brings back the refusal for an unused file.

## An upstream's snapshot

A revocation has no time in the catalog, but a build's version has. So the command stops a build numbered 0, which no deploy makes, and the agent
refuses every build up to its timestamp. No format changes, and what is already stored keeps its meaning.

- Keeping the name revoked and allowing what is newer than the newest stopped build would have freed unseen builds under old revocations.
- The timestamp is the later of the beat's date and upstream's newest build, since a deploy's clock may be ahead. If upstream does not answer, the
  name is stopped as before: a leak would be worse.
- Upstream's newest build is admitted first and stopped by its own name. That stops its bytes too, and is what an agent of 0.3.0 goes by.
- At first only the agent's registry knew what build 0 means, so an unseen build passed in a `file:` repository, in `keel check` and in `keel fetch`.
  They now ask too.
- Lost: a copy of a build that the catalog never saw, without the timestamp in its name, is no longer found by the `1.5-SNAPSHOT` in its jar, since the fix says the same.

## The jar that a POM does not promise

For packaging `pom`, Gradle takes a jar if there is one, and goes on without it after any error, also without keel. The agent now has that jar
admitted when anybody reads the POM, and refuses Gradle the POM while a jar that intake has seen is stopped or cannot be admitted. A jar whose download
fails after that is still passed over.

A lead proved true: a 401 for such an absent jar gave its POM a 503. It now counts as a 403 does. A 500 still gives 503, because it says nothing, and
"absent" would later be told to Gradle as a fact.

## What CI jobs set

- **A local repository for each job.** Refusing the option would refuse GitLab's and Jenkins's usual jobs. Each named folder gets its own vetted
  repository, which is erased once the folder has gone. It starts empty if the folder lacks keel's file: at first only a missing folder counted,
  which overlooked `rm -r; mkdir`. A Maven that a script starts by its path, after naming a
  folder below `keel run`, still has the shared one: its options are past changing.
- **`localRepository` in settings** selects a vetted repository as the option does. Honouring it in the shim alone would have split that Maven from one by its path and
  from Gradle's `mavenLocal()`, so the baseline reads `~/.m2/settings.xml` too. That would still refuse the common script that writes this file and then runs `./mvnw`.
  So the first folder that a machine's own settings name keeps the usual repository, which a file there records. Any other, as with `-s` or `${env.JOB}`, has its own,
  and a Maven by its path whose options name a different one is refused. What is left: that first folder shares with builds that name none, and emptying it
  is not noticed. A Gradle by its path, or a Maven by its path that is due the usual one, follows the settings as they were when its `keel run` began.
- Open: maven-cleaned-repository-keeps-installs. Removing one group from a named folder changes nothing that keel can see, since the installs are not
  in that folder; only keeping them there would mend it. For the first folder in settings, two ways were weighed and neither built. Erasing the usual repository
  once that folder is emptied would take installs from other builds, even running ones. Giving the folder its own from then on would refuse the script that writes
  its settings and then runs `./mvnw`. [Markers in the user's folder](cleaning-maven-repositories.md) were built and withdrawn.
- Open: Gradle's argument `-Dmaven.repo.local` means the real folder, so it does not find what Maven has installed there.
- **Gradle's home** is now one for each user's home even while that is empty, and is linked again when Gradle is paused. Linking into the common home would
  have shown one job's secrets to the next.
- **Cargo's settings.** A link to a `config.toml` that is not there yet would make a Cargo by its path read its lists twice. So a file that a script has
  written into keel's home is moved to the user's. If the user has one, nothing is overwritten, and Cargo keeps the script's home while its file is the newer.

The costs in time were not measured.
