# Layered folders

## The problem

The layers between the top folders held, but within them nothing did. `agent/`, `authority/` and `client/` each had 60 to 90 files side by side, and `machine/` was four programs. Counting
lazy and type-only imports there were eleven circles, the largest of 21 files in `client/` and 11 in `authority/`.

## What was done

One script moved the files and rewrote their imports. `make lint` keeps each folder's order, and `tests/test_imports.py` keeps circles out.

| Circle | Cut by |
|---|---|
| 21 files of the client | A protocol at each of five places that needed only a few methods of the shared cache, the site or the client |
| 11 of the authority | Typing one callback's argument as `Any`. A protocol was proposed, but cannot work: a function that takes the real plan is not a function that takes any plan |
| Three small ones | Moving a constant, or the agent's protocols into a file of their own |
| Six in `ecosystems` | Not cut. Each ecosystem's class loads its modules on first use, which keeps commands quick to start |

The trees of `keel install` left `machine/` with the methods that only they use, which are now `Lockfiles`. Seven imports from outside had to be given another home first.

## What went wrong

- The script missed modules that are named by a string which is put together at run time. Two tests and a benchmark broke, and were found only when they ran.
- ruff removes no unused import from an `__init__.py`. Its preview mode turns them into re-exports instead, of names that no longer existed.
