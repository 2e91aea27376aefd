# Stopped packages that an earlier install has left

## The problem

pip, Poetry and Bun keep what a project no longer needs. [All that stays is judged](what-verified-means.md), so a reused environment gave exit 3 for ever, over a package that nothing asked for.
The check of the promises flags that against P5. Exit 0 with the package in place had been a bug against P3.

## The rule

If an install is refused only for stopped packages in the project's own trees, they are copied to `KEEL_HOME/taken-out` and removed, and the install is repeated.
If that succeeds, nothing needed them. If it fails, they are put back. Nothing is removed from a system's folder, a `.pth` file's target, another environment or a source tree.

These must go on as before: a refused lockfile leaves the tree alone; other unlisted packages stay; a file that two packages share stays; a package that is needed is refused with exit 3.

## Options

- **Add them to the layout's own removals.** It is atomic with the commit, but serves only trees that keel lays. With an sdist or an unpinned line, pip runs, and `keel run` refuses at its end. Not built.
- **Work out what is needed**, from the lockfile or from `Requires-Dist`. That is a resolver for each installer, and an error in it is exit 0 with a broken tree. Not built.
- **Remove them before every installer.** Poetry, PDM and Pipenv must first be started to say where the environment is, on every install. Not built.
- **Set them aside by renaming.** A kill would leave stopped code in the tree under another name. A tar archive cannot run, and is the copy that has to be kept anyway.
- **Chosen: repeat without them.** The installer itself says whether they are needed. An install that is not refused does nothing more.

For JavaScript the installer's notes that the tree is whole go too, or Yarn and pnpm would not miss a package that they need. What names a release, `package.json` or `.dist-info`, is removed last.

## What went wrong

- Real PDM, asked again for a package that it needed, failed with its own exit code 1. The first refusal had been right, so after a failed repeat the restored tree is judged again, and that gives exit 3.
- I first meant to leave alone what stays beside a tree that keel lays for pnpm, as the user's own. But the usual case is what npm has left in a member.

## What still gives exit 3

- A package without a `RECORD`, or one that has overwritten another's file: nothing says which files to remove, or how to mend the other.
- A package that only counts as a stopped sdist because it differs from the listed wheels. It may be an allowed wheel with the user's edits. The first version took it out, which the check for `check-passes-build-of-revoked-sdist` showed.
- A package in a hidden folder, or inside a build: it belongs to a tool that keel cannot ask.
- A package that the lockfile names, if the installer was refused and no option omits anything. This spares the ordinary refusal a second run. It also catches an extra or an optional group of Poetry's that an earlier install had asked for.

## Tests that changed

Those of `test_what_stays.py` and `test_unlinked.py` that expected exit 3 for a leftover now expect that it is named and gone. Exit 3 is still asked where it is needed, has no `RECORD`, or is outside the project's own trees.
