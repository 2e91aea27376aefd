# Passing on what upstream said

## The problem

The agent built each listing from the dozen fields that it knew. Run against the same loopback
registry with and without keel, the installers disagreed:

- pnpm's `trustPolicy: no-downgrade` let a release through that had lost its provenance.
- `npm view` lacked the fields by which Angular and Nx find migrations.
- One yanked file yanked its release, and sizes and hashes appeared in a listing once a file was admitted.
- A file was told by the look of its address. `toolbelt.zip` was taken for an sdist, and lockfiles with
  `oldrc-0.4.0rc7.tgz` or GitLab's layout were refused.
- `npm audit` said "0 vulnerabilities", since only our own stops were advisories.

## Listings

| Option | Verdict |
|---|---|
| Add the missing fields to each manifest | The list has no end, and an admitted entry's manifest never changes, while deprecations and yanks do. Kept only for packages that are published here, which now keep all fields. |
| Fetch upstream's page for each request | Installs would need upstream and intake, and nothing would prove the page. Not built. |
| Store the page as one blob that the catalog names | Chosen. Entries still decide what is offered, and the page only describes it. |

For a made-up packument of 3,000 versions of Express's `package.json` (7.9 MB), a client fetches one blob
of 385 kB, where it fetched 3,000 manifests of 3.5 MB in all. Such uniform text compresses better than a
real one would. Rendering takes 0.19 s of CPU where it took 0.09 s, once for each change of the project
(one run, on a shared machine).

A file whose hash on the page contradicts its entry is described from its manifest, so an upstream that
swaps bytes cannot break the admitted ones. A page that no mirror delivers fails the listing. Falling
back to manifests would let a mirror switch off pnpm's trust policy by keeping silent. A machine with
`KEEL_SOURCES` does fall back, since those sources have only files.

## Addresses

A lockfile holds the addresses of a listing, so an installer that asks at upstream's own host gets
upstream's. The agent must then know a file by any address. In order, it goes by:

1. what that host's own listing has put there;
2. what the path suggests, looked up in the catalog and then in the project's stored page;
3. what a lockfile, or another host's listing, has put there.

The first design had one table, consulted first. Then one project's lockfile, or one upstream's page,
could have put its file at another package's address for every install on the machine. Hence the third
rank. The first form of that rank was never reached when a route had answered 404: Yarn asks for tarballs
with a packument's `Accept` header, so `/npm/_blobs/0123` looked like the package `0123`. The
differential test found that on its first run.

For a registry under a path, `/npm/latest` was taken for the tag `latest` of the package `npm`. It is the
package `latest` where the installer or the cluster names a registry at `/npm/`.

## Audits, keys and attestations

| Option | Verdict |
|---|---|
| The agent asks upstream itself | Machines often cannot reach it, lack its credentials, and do not know the reserved names. |
| Intake stores advisories in the catalog | The bulk endpoint answers only for named versions, so each project would be polled, and each change written. |
| Intake relays any URL | Every reader could use its credentials, also to download revoked files. |
| Intake answers a few kinds of query, and signs | Chosen. A mirror can make an audit fail, and not pass. |

Answers are not cached, since a cached all-clear is the fault that this mends. So intake takes 16 queries at
once and refuses beyond 500 waiting, and an audit at a fleet's peak may fail. That has not been measured.
`npm install` waits for its audit and Poetry for the page of each release, so both give up after 5 s and then
do not ask for 10 s. That page has no way to say "unknown" which Poetry survives, and pip-audit takes a missing list for
a clean one. So it lists a vulnerability named `KEEL-UNCHECKED`.

## A stop while a listing is built

Mirrors stop serving a stopped file's manifest at once, so a listing begun on older leaves waited 30 s for it.
A shorter timeout would fail slow links. The agent now proves the project again every half second while it waits, which
is free unless a beat has changed the catalog, and starts again if the leaves differ. A wheel's METADATA goes the
same way. The client's facts had rolled past the revocation of its digest, because the wheel stays allowed.
