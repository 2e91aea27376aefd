"""The settings and lockfile fields that `keel install` knows. Any other goes to the installer.

A setting is listed here if keel follows it, or if it matters only to resolving, downloading,
building, output or another command. One of which keel knows a single value is among the defaults
that its layout checks. The lists are of npm 12.2, and of pnpm 10.34 and 12.31.
"""

import re
from collections.abc import Collection, Iterable, Mapping
from typing import Any

from keelmirror.install.trees.npm.project import NotUnderstood


def _words(text: str) -> frozenset[str]:
    return frozenset(text.split())


_OF_BOTH = _words(
    """
    ignore-scripts engine-strict production optional
    registry proxy http-proxy https-proxy noproxy no-proxy local-address strict-ssl ca cafile cert
    key maxsockets offline prefer-offline user-agent fetch-retries fetch-retry-factor
    fetch-retry-mintimeout fetch-retry-maxtimeout fetch-timeout
    node-options script-shell unsafe-perm
    loglevel color progress update-notifier
    access audit audit-level editor git-tag-version include-workspace-root init-author-email
    init-author-name init-author-url init-license init-type init-version otp provenance save-exact
    save-peer save-prefix scope tag tag-version-prefix
    """
)
_OF_NPM = _words(
    """
    omit include only dev also legacy-peer-deps os cpu libc userconfig globalconfig prefix
    -auth -authtoken -password always-auth auth-type email username cache cache-max cache-min
    prefer-online replace-registry-host git
    before min-release-age min-release-age-exclude prefer-dedupe package-lock shrinkwrap
    format-package-lock lockfile-version omit-lockfile-registry-resolved
    allow-file allow-git allow-remote allow-scripts allow-scripts-pin dangerously-allow-all-scripts
    strict-allow-scripts foreground-scripts scripts-prepend-node-path node-gyp ignore-extension
    fund heading json logs-dir logs-max long parseable timing unicode spin
    allow-same-version browser commit-hooks depth if-present init-module init-private message
    init.author.email init.author.name init.author.url init.license init.module init.version preid
    save save-bundle save-dev save-optional save-prod shell sign-git-commit sign-git-tag viewer yes
    call package
    """
)
# What npm, pnpm 10 and Yarn tell their scripts, and what node-gyp and its like take from npm.
_OF_SCRIPTS = _words(
    """
    argv global-prefix global-ignore-file globalignorefile local-prefix npm-globalconfig npm-version
    ignore-optional
    version-commit-hooks version-git-message version-git-sign version-git-tag version-tag-prefix
    arch build-from-source devdir disturl jobs msvs-version nodedir python target target-arch
    """
)
_OF_PNPM = _words(
    """
    prod packages catalog catalogs overrides package-extensions patched-dependencies
    ignored-optional-dependencies hoist hoist-pattern public-hoist-pattern shamefully-hoist
    hoist-workspace-packages auto-install-peers dedupe-peers peers-suffix-max-length store-dir
    virtual-store-dir-max-length trust-lockfile minimum-release-age trust-policy pm-on-fail
    manage-package-manager-versions package-manager-strict verify-deps-before-run frozen-lockfile
    allow-builds only-built-dependencies only-built-dependencies-file never-built-dependencies
    ignored-built-dependencies dangerously-allow-all-builds strict-dep-builds child-concurrency
    side-effects-cache side-effects-cache-readonly shell-emulator enable-pre-post-scripts
    allowed-deprecated-versions allow-unused-patches auto-install-peers-from-highest-match
    block-exotic-subdeps dedupe-injected-deps dedupe-peer-dependents ignore-compatibility-db
    link-workspace-packages prefer-workspace-packages lockfile-include-tarball-url
    minimum-release-age-exclude trust-policy-exclude trust-policy-ignore-after peer-dependency-rules
    prefer-frozen-lockfile registry-supports-time-field resolution-mode strict-peer-dependencies
    resolve-peers-from-workspace-root ignore-workspace-cycles optimistic-repeat-install
    registries npmrc-auth-file network-concurrency max-sockets fetch-warn-timeout-ms cache-dir
    state-dir package-import-method verify-store-integrity modules-cache-max-age git-shallow-hosts
    $schema ci reporter stream use-stderr aggregate-output confirm-modules-purge
    audit-config bail catalog-mode catalog-prune cleanup-unused-catalogs dlx-cache-max-age
    deploy-all-files embed-readme force-legacy-deploy git-checks global-bin-dir global-dir
    ignore-workspace-root-check patches-dir publish-branch required-scripts save-catalog-name
    save-workspace-protocol tasks test-pattern update update-config versioning workspace-concurrency
    changed-files-ignore-pattern fail-if-no-match fetch-min-speed-ki-bps hoisting-limits init
    init-package-manager legacy-dir-filtering minimum-release-age-strict pipeline-base pipelines
    publish-wait-timeout reporter-hide-prefix reverse save-types skip-manifest-obfuscation sort
    store-index-format strict-store-pkg-content-check sync-injected-deps-after-scripts
    warn-unused-overrides
    """
)
PNPM_SETTINGS = _OF_BOTH | _OF_PNPM
# From version 11 on, pnpm takes only some from the user's file: these, as far as they matter here.
PNPM_USERS_SETTINGS = _words(
    """
    ignore-scripts dangerously-allow-all-builds strict-dep-builds script-shell child-concurrency
    minimum-release-age minimum-release-age-exclude minimum-release-age-strict trust-policy
    trust-policy-exclude trust-policy-ignore-after trust-lockfile block-exotic-subdeps
    store-dir cache-dir state-dir global-dir global-bin-dir verify-deps-before-run
    enable-global-virtual-store package-import-method verify-store-integrity side-effects-cache
    registry registries npmrc-auth-file proxy http-proxy https-proxy noproxy no-proxy strict-ssl ca
    cafile cert key maxsockets network-concurrency prefer-offline fetch-retries fetch-retry-factor
    fetch-retry-mintimeout fetch-retry-maxtimeout fetch-timeout fetch-warn-timeout-ms
    $schema loglevel color reporter update-notifier git-checks save-exact save-prefix
    init-author-email init-author-name init-author-url init-license init-type init-version
    init-package-manager dlx-cache-max-age modules-cache-max-age resolution-mode
    """
)
NPMRC_SETTINGS = PNPM_SETTINGS | _OF_NPM | _OF_SCRIPTS  # npm and pnpm 10 ignore each other's
# A scope's registry, a registry's credentials, the first as pnpm 10 tells it to scripts, or where
# a package's script gets its binary.
_ADDRESS = re.compile(r"@[^:]+:registry|//.+:.+|-.+-registry|.+-(mirror|binary-site|binary-host)")

NPM_LOCK_FIELDS = _words("name version lockfileVersion requires packages dependencies")
NPM_PACKAGE_FIELDS = _words(
    """
    name version resolved integrity link dev optional devOptional peer extraneous inBundle
    hasInstallScript hasShrinkwrap dependencies devDependencies optionalDependencies workspaces
    peerDependencies peerDependenciesMeta bundleDependencies bundledDependencies acceptDependencies
    bin engines os cpu libc deprecated funding license
    """
)
PNPM_PACKAGE_FIELDS = _words(
    """
    name version resolution engines cpu os libc deprecated hasBin bundledDependencies
    peerDependencies peerDependenciesMeta
    """
)
PNPM_SNAPSHOT_FIELDS = _words(
    "id dependencies optionalDependencies transitivePeerDependencies optional patched"
)


def check_settings(settings: Mapping[str, Any], *known: Collection[str]) -> None:
    """An unknown one counts whatever its value, since nothing says which is its default."""
    for name in settings:
        spelled = name.lower().replace("_", "-")
        is_text = name.startswith("[")  # a line of an .npmrc that is not quite a section
        if not (is_text or any(spelled in it for it in known) or _ADDRESS.fullmatch(spelled)):
            raise NotUnderstood(f"keel does not know the setting {name[:80]}")


def check_fields(lockfile: str, fields: Iterable[object], known: Collection[str]) -> None:
    for name in fields:
        if name not in known:
            raise NotUnderstood(f"keel does not know the field {str(name)[:80]} of {lockfile}")
