# What "Verified" means

## The problem

`keel install` judged the archives that it laid, and a list of kinds of thing that might stay. Testers found revoked releases that the list lacked:
in `lib64`, and in a workspace member. They also found that a failed or killed change left revoked code without its `.dist-info`, so that
neither the check nor the gate saw it.

## The rules

1. Whatever a tree holds afterwards, and keel has not laid, is judged. If no installer is to run, that happens before the tree changes. Otherwise it
   happens after the installer, which may replace the stopped package. Other folders count where the environment's Python searches them.
2. A change is a series of renames, which an error undoes. After a kill, all code still has a record that names its release.
3. Outside of packages, only what the plan, a receipt or the installer's records account for is deleted.
4. An installer gets only a lockfile that it can read, and gets the whole install where keel would have to predict it.

## A record that installers do not trust

An installer must not take half a package for a whole one, so the `.dist-info` has to go first. The check needs it until the code has gone.

| Option | Why not, or why |
|---|---|
| Remove the `.dist-info` last | After a kill, pip calls half a package installed. |
| Name the releases in `.keel-unfinished` | Three readers would each need a second way to find packages and their files, and a stored format would change. |
| Exchange the whole site folder in one rename | Every file that stays would need a link, and `bin` changes too. |
| Rename it in place, to `.keel-old-info` or `.keel-new-info` | Chosen. Each reader learns two suffixes, and the `RECORD` is where it always was. |

## Random projects

`tests/install/test_random_projects.py` compares trees with the installer's own. npm and uv matched in 25 of 25 projects each. With the hoisting fix in place,
pnpm 12 differed in 2 of 80, and pnpm 10 in 3 of 80:

| Difference | Cause | Result |
|---|---|---|
| One more package with `--omit dev` (12) | pnpm leaves out an optional peer that only a development dependency provides. | Handed over |
| An empty `.pnpm/node_modules` (12) | Not traced. Nothing can load from it. | Stated in the specification |
| Shims that reach the same file by another path (10, twice) | For a package with a dependency that it did not add, pnpm finds commands through the links. | pnpm fills the whole tree |
| Another hoisted version (10) | pnpm had filled the whole tree in both runs. It seems to take members in the order in which it has read them. | The test gives it one thread |

The test does not count what a later `pnpm install` of version 10 changes. By its source, that hoists again from the packages with optional dependencies, whoever made the tree.
The testers' own generator, with which 11 of 210 and 20 of 87 differed, was not run again. Its other shims under pnpm 12 did not show with this one.

The first fix for hoisting let pnpm 10 fill the whole tree whenever any name had two versions. Two existing tests showed that a second install then
kept nothing. pnpm's source shows which packages it looks at, so the condition is now about those.

## Two wrong packages beside a damaged store

A tester saw one such tree in 919 installs. The first tree of an unpacked archive has hard links to the store's files, and there were two ways in.

- Damage during the install. A package that this install had just unpacked was linked without a check, so the install said "Verified". That was a bug.
  It is now checked once all is staged (`test_damage_to_a_wheel_that_was_just_unpacked_reaches_no_tree`).
- Damage after that check. It is the same file, so the tree changes, as under uv and pnpm. The next install sees the new ctime, and lays the package again.

Which of them the tester met is not known. Copying every file would close both, and would double the disk and the writing of a cold install of wheels.

## Wrong guesses

- That keeping a user's command only took not deleting it. pnpm 12 deleted it next, since keel's tree gave it work to do.
- That a silent failure after pnpm was the new judging. It was [a crash in the YAML library](bugs/install-crashes-at-second-yaml.md).
- That pip's failure is due to a stop whenever a listing has left something out. That gives exit 3 for a typing error beside any project with one revoked version.
  It now counts if the version is pinned, or if pip took no other file of that project. A conflict that pip meets only after it has chosen another version still exits 1.
