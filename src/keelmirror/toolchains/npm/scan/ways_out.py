"""The commands that move a lockfile off a stopped package."""

from pathlib import Path

from keelmirror.toolchains.npm.scan.project import PNPM_WORKSPACE

# `npm update NAME` never goes back to an older version, and Yarn 1 upgrades only direct names.
_NPM = (
    "run `npm update {name}` if there is a newer version, else `npm install {name}@OLDER`"
    " or `npm update`, or uninstall what needs it"
)
_PNPM = "run `pnpm update {name}` or `pnpm add {name}@ANOTHER`, or remove what needs it"
_YARN = "run `yarn upgrade` (Yarn 1) or `yarn up -R {name}`, or remove what needs it"
WAYS_OUT = {
    "npm-shrinkwrap.json": _NPM,
    "package-lock.json": _NPM,
    "pnpm-lock.yaml": _PNPM,
    "yarn.lock": _YARN,
    "bun.lock": "run `bun update {name}`, or remove what needs it",
}


def way_out_of(lockfile: Path, kind: str) -> str:
    """Only with `-r` does pnpm 10 reach the members. Outside a workspace that reaches too far."""
    way_out = WAYS_OUT[kind]
    is_workspace = lockfile.with_name(PNPM_WORKSPACE).is_file()
    return way_out.replace("pnpm update", "pnpm -r update") if is_workspace else way_out
