# Leads about names and absence

| Lead | Result |
|---|---|
| A person's hold spares equal bytes under other names | No wrong result. Such a hold is also how a name is closed for its licence or while it is renamed, and P5 requires the other name to go on installing. `keel hold sha256:` holds bytes, and the manual says so |
| An outage gives a false "absent" for a Maven jar | No wrong result. The 404 is only for the jar of an admitted POM that promises none, which intake looked for when it admitted the POM. It is as old as a listing is in an outage. A 503 would fail Gradle builds whose files are all admitted |
| An outage gives a false "absent" for a Go path | Narrowed. A path was no module if it was a folder in the highest *admitted* zip of a shorter one, though a later release may have split it off. It now has to be the highest listed release. For one version, that version's own zip still answers |
| Shorter prefixes of private Go paths reach upstream | Fixed. The go command asks for each start of a path. The default upstream is no longer asked for a start of a path that is published, reserved or a named upstream's. A start may be a public module too, so its `.mod` and `.zip`, which go asks for only when it means that module, still go upstream, and after that all else does. A named upstream without `upstream-names` has starts that are known only from its first fetch on |
| `keel check` sent an installed private name upstream | Fixed. Lists that name an index were looked for one folder deep, and `deploy/prod/requirements.txt` was missed. They are now found at any depth |
| The agent lost a refusal on a full disk | Fixed. Its successor would then have given a stranger's package. A failed note now renames a marker, which takes no room, and a successor refuses the installers that were running then |
| A deleted record counted as withheld | Fixed. Where a query signs only the index, the record's address gave 403 with it and 404 without, and the first counted. Once any file has come without the query, the second counts. Without that evidence a 404 may only hide a private file |

## Tests that asked less

- `test_vendors` passed if one of five first requests was refused. A listing at the default upstream's address waits for its comparison, so all five must be.
- `test_stopped_names` expected a private name to go upstream. That was [a bug](bugs/intake-open-feed-sends-private-name-upstream.md), and the earlier test is back.
- `test_pages_of_links` expects a refusal where a stranger's lower version once installed beside the page's own project. That refusal is right, but any failure passed for it. It now requires exit 3.
