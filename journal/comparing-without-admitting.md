# Comparing without admitting

## The problem

An admitted file ties its name to its upstream. To compare a team's file with the catalog's, the agent had the catalog's admitted first. So the very refusal of a stranger's package
made that package the catalog's, and the advice to add the team's index then changed nothing.

## The rule

1. Where an installer may mean another index's file, a file is admitted only if it has the same bytes.
2. Until a file is admitted, a name belongs to the first upstream that has it.
3. Once the operator reserves a name, or says which upstream has it, a file that came from elsewhere is held, unless that upstream has the same bytes.

## Four ways to an admission

We expected one, in the comparison. The new test went on failing until the others were found.

| Way | Now |
|---|---|
| The comparison | The agent hashes the index's file first, and sends that SHA-256 as a condition of the admission |
| Fetching ahead, of `lib==1.0` or `lib @ URL`, and of a POM's dependencies | It admits nothing if the lockfile or the settings name a host that is no upstream, public registry or placeholder |
| A file that is locked by hash, for which no comparison is made | The locked hash is compared with the one that upstream states |
| The listing alone, which tied the name to the default upstream as well | Rule 2: the named upstreams are asked before a project's first admission, if this intake process has not asked them yet |

For the first, comparing stated hashes in the agent would do for PyPI and npm, but Go states none, and a signed query for the digest ends after 15 s, which a large zip outlasts. A condition on the usual request has progress reports, and needs no new
answer. A mirror or an intake node of 0.5.0 drops the field, and admits as before. The agent still compares the admitted digest, so no mirror can make it accept other bytes.

## Holding what came from elsewhere

The holds are those of a removal, on each file, so no format changes, a person can overrule them, and they end by the usual rule when the setting is undone. They are on files, since a hold of a version spares its POM and its `go.mod`.

Holding every file would refuse valid work: `--upstream-names 'pypi:torch=nvidia-*'` names wheels that are the same on PyPI. So the owner is asked, and a project whose admitted files it all has moves there with them.

A background look would leave some seconds in which `keel fetch` still delivers the file. So after a change of those settings, intake scans the catalog and saves the holds before it serves, and `keel up` waits for that. A hash of the settings in the catalog spares other starts the scan.

## A condition for each file

Installs and checks went on asking by name, and so admitted a stranger's file that the locked hash or the installed files then rejected. Now each target of a request may have a condition, which intake tests on its download.

| Who asks | The condition |
|---|---|
| An install or a check of a lockfile | One of the locked hashes. If upstream states one for any file of the release, that is the locked release, and a build may need its other files |
| A comparison with an installed package | The starts of its files' hashes, less those that installers rewrite |
| A check that only needs the SHA-256 of what is installed | None that can be met. The digest is listed, and the comparison admits the file afterwards |

A query for the hashes inside upstream's file was the other way. It would have failed against an intake node of 0.6.0, which merely drops a condition.

Yarn 4's checksums, `go.sum` and entries without a hash give no condition. A Go module's name is a domain, which a stranger cannot simply register upstream.

## Cost

Beside an index that is no upstream, each file's first admission in the cluster is not fetched ahead, and a Maven repository's file is downloaded for its hash where its `.sha1` did before. Installs of admitted files from an upstream's or a public address do nothing new.
