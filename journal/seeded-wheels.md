# The wheels that come with Python

## The problem

`keel run -- python -m venv env` installed a revoked setuptools with exit 0. venv drops `PYTHONPATH`, ensurepip drops every `PIP_` variable and starts pip by `-c`,
and virtualenv copies an unpacked wheel with no pip at all. Only `.venv`, `venv` and the folders of tox and nox were read afterwards.

## Options

| Option | Verdict |
|---|---|
| Refuse the wheels before they are installed | Not built. `--upgrade-deps` starts from them, so the plainest way out would be refused too. And each program keeps them elsewhere |
| Read more folders when `keel run` ends | Not built. An environment can be anywhere, a script has used it by then, and a `keel setup` shell has no such end |
| Only watch for ensurepip from outside | It cannot change an exit code in a `keel setup` shell, and would take pip out before `--upgrade-deps` runs |
| **Judge the environment when the function that makes it returns** | Chosen. The hook wraps it as the module is imported, so tox and Poetry are covered too |

Where the hook is missed, as under `python -I`, the watcher notices ensurepip or virtualenv, and what it has left is judged. Only pip, setuptools and wheel count,
and for the hook only if they have just come, or `venv` over an old environment would fail before the command that mends it. `uv venv --seed` had no fault: it asks the index.

Making an environment needs no network, and must not begin to. So without fresh metadata or an agent it goes on, unless the machine knows of the stop.
The next `pip install` there judges the environment.

## What it costs and leaves

- One question to the agent for each environment. Offline it waits up to 2.5 s, or 10 s on a machine that has never had metadata. It waits for a paused agent, as an installer does.
- The bundled pip has run, as the installer, before it is taken out.
- Without the hook, a `keel setup` shell keeps exit code 0, and `--upgrade-deps` is no way out. `uv venv --seed` is.
- Our first test of the watcher hung: Python reads a `.pth` file of an environment twice, so it waited for two signals.
