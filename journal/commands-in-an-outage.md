# Commands in an outage

## The rule

Below the gate every command starts without fresh metadata, after a wait of at most 10 s. Code that was installed before goes on running. An install is denied, whoever makes it and from whatever cache.
Without the gate, a command that is no installer still exits 4, since nothing could tell what it does.

## The problem

`keel run -- true` exited 4 in an outage. A shell cannot do that to every program. And a command that was already running had a gap: an installer that keel did not know
could take a package from its own unpacked cache, or by Yarn's Plug'n'Play, and run it, though it was revoked during the outage.

## Options

| Option | Outcome |
|---|---|
| Deny every file in an installer's cache | Not built. Installed code runs from there: PDM's and uv's links, Bun's global store, Yarn's zips |
| Deny each `mkdir` of a package's folder | Not built. The gate cannot yet tell a release from the project's own editable install, or from pip's undoing of an uninstall |
| **Deny a package that is younger than both the command and the outage** | Chosen. It is taken out at the end, as before |

The outage starts when the newest beat expires, by the client's own bound on the time. So what a long command has installed earlier goes on running.
A package's age is the older of its folder's and its description's: a running tool may write into the folder, and a new hard link dates the file.

Plug'n'Play lays no folder. There, a zip of npm's may be read only by a process whose `.pnp.cjs` is older than that. The map is looked for in its arguments and `NODE_OPTIONS`, and above its folder, its script and the zip.
An unknown Yarn can still rewrite an old map from its cache and exit 0, but nothing then runs from that map.

An installer that keel knows is refused at its start, as before.
