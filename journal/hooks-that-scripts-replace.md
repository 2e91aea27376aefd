# Hooks that scripts replace

## The problem

Past the shims, each installer hung on one variable, and ordinary scripts replace or drop those: `NODE_OPTIONS` for a larger heap,
`PYTHONPATH` by pipx's `-E`, `SSL_CERT_DIR` by tox. keel itself dropped some, for `publish` and below pnpm. Each gave a revoked package with
exit 0. The rule now is that only a hook which has run may lift a guard.

## Node without its preloaded script

| Option | Verdict |
|---|---|
| A leased `OPENSSL_CONF`, which Node reads before npm hides its arguments | So does every program that uses OpenSSL. Not tried |
| A leased `npm_config_userconfig` | `npm login` would write to it. Not tried |
| **A leased `npm_config_cafile`** | Chosen. npm, pnpm 10 and Yarn 1 read it before they install |

That setting replaces all that a program trusts, and node-gyp and others read it too. So it is a second leased file, to which the agent
adds the reader's own certificates: its `SSL_CERT_FILE`, and the `cafile` of its settings. npm has set its title by then, which erases its
arguments. It is therefore judged by its whole lockfile, whatever it was asked to do. Yarn 4 opens no such file. Without the preloaded
script only its downloads are judged, and afterwards its `node_modules` or `.pnp.cjs`.

Those lost arguments gave two bugs, run-heap-option-hides-npm-prefix and run-heap-option-kills-npm-run. Both needed
[a pause before npm sets its title](pausing-at-the-loader.md).

## Bun: a lead that was half false

Bun opens the `--cafile` of `BUN_OPTIONS`, and with that the cases that we had passed. A test then failed, and `strace` showed why: the file is
opened by the thread that downloads. With the lease held for 0.7 s, Bun installed a local tarball and exited 0 in both of two runs.
`--env-file` and `--config` do stop its main thread, but they replace the user's `.env` and `bunfig.toml`.

So a Bun that is started by its path downloads nothing unvetted, and is refused if `NO_PROXY` leads it past the agent. What it copies from a
local file or its own cache raced with the agent, until it too was [paused at the loader](pausing-at-the-loader.md).

Bun takes quotes in that variable only around a whole word: `"--cafile=PATH"`.

## tox

`TOX_OVERRIDE=testenv.pass_env+=...` was the plan, and was wrong in three ways:

| Settings | With that override |
|---|---|
| `passenv = FOO`, tox 4.20 | The user's `FOO` is dropped. The name `passenv` in the override keeps it, in 4.20 and 4.71 |
| pyproject.toml | Ignored, without the prefix `tool.tox.` |
| `[testenv:b]` with its own `pass_env` | Ignored |

Now the hook in tox's Python adds keel's variables to the environment of each process that tox starts. The override, in its corrected form,
stays for a tox from pipx.

## Publishing

`publish` had the user's own network, and so had its scripts. Keeping only the leased file would have refused a valid `$npm_execpath install`
there, for its proxy. Instead it keeps the whole baseline, and the proxy passes on what the publishing process itself sends. Poetry builds and
uploads in one process, so its hook runs the build first, in a child.

## Finding the command

A list of the options that take a value is never complete, and a missing one made its value the command. The commands are a shorter and
steadier list. So for pip and pnpm, a word after an unknown option is that option's value if a known command comes later.
