# run-closed-port-looks-reset

Under keel, a program that retries only a refused connection fails at once.

Its `connect` goes to the proxy, and has succeeded before it names the server. No later answer can make that call fail.

| Option | Why not |
|---|---|
| Answer with a status | That was [run-closed-port-answers](../bugs/run-closed-port-answers.md) |
| Hold the request until the port opens | A program that checks that a server is down would hang |
| Exempt loopback from the proxy | A registry on loopback that only a script or a program names would be reached past the catalog, and a download from there would not be judged |
| Mend each client | [Done for curl and urllib](../bugs/run-wait-for-server-gives-up.md), and by the same hook for httpx and aiohttp. It cannot cover compiled programs |

The second and third were not built.
