"""One file of all that JavaScript's installers trust, since their setting replaces the rest."""

import hashlib
import os
import shutil
from collections.abc import Mapping
from pathlib import Path

from keelmirror.toolchains.installers.installer import (
    AgentAccess,
    generate,
    own_value,
    spellings,
)
from keelmirror.toolchains.scan.settings_files import configured, stated

MORE_CAS = "NODE_EXTRA_CA_CERTS"
_SETTINGS = (
    *(".npmrc", "~/.npmrc", "$npm_config_userconfig", "$NPM_CONFIG_USERCONFIG", "/etc/npmrc"),
    *("$npm_config_globalconfig", "$NPM_CONFIG_GLOBALCONFIG", "~/.config/pnpm/*"),
    *(".yarnrc", "~/.yarnrc", ".yarnrc.yml", "~/.yarnrc.yml", "bunfig.toml", "~/.bunfig.toml"),
    *("$YARN_RC_FILENAME", "$yarn_rc_filename"),
)


def bundle_for(env: Mapping[str, str], access: AgentAccess) -> str:
    """The agent's certificate, the system's, and those that the user's settings name or hold."""
    cwd, files = Path(env.get("PWD") or "/"), [*_SETTINGS]
    if node := shutil.which("node", path=env.get("PATH")):
        files.append(str(Path(node).resolve().parent.parent / "etc/npmrc"))
    named = [
        env[it] for it in spellings(env, "npm_config_cafile") if f"{access.folder}/" not in env[it]
    ]
    named += filter(None, (own_value(env, it) for it in ("npm_config_cafile", MORE_CAS)))
    paths = (
        *(cwd / it for it in named),
        *configured(files, "cafile|(?:httpsC|c)aFilePath", env, cwd),
    )
    own = [
        it.read_text(errors="replace")
        for it in sorted({*paths})
        if os.access(it, os.R_OK) and it.is_file()
    ]
    written = [it for _, it in stated(files, r"ca(?:\[\])?", env, cwd)]
    written += (env[it] for it in spellings(env, "npm_config_ca"))
    own += (it.replace("\\n", "\n") for it in written if it.startswith("-----BEGIN"))
    if not own:
        return env["SSL_CERT_FILE"]
    text = "\n".join([Path(env["SSL_CERT_FILE"]).read_text(errors="replace"), *own, ""])
    name = hashlib.sha256(os.fsencode("".join([env["SSL_CERT_FILE"], *own]))).hexdigest()[:16]
    return str(generate(access.ca.with_name(f"js-{name}.pem"), text))
