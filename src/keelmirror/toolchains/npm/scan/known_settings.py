"""The settings of pnpm and Yarn that `keel check` knows, other than switches and numbers.

The first lines of each list are read for packages. The others name no version to install.
"""

PNPM = frozenset(
    """
    catalog catalogs configDependencies include overrides packageConfigs packageExtensions

    $schema allowBuilds allowedDeprecatedVersions audit auditConfig auditLevel ca cacheDir cafile
    cargo catalogMode cert changedFilesIgnorePattern color concurrencyGroups executionEnv
    externalDependencies ghReleaseTools gitShallowHosts globalBinDir globalDir globalPnpmfile
    globalShims globalVirtualStoreDir hoistPattern hoistingLimits httpProxy httpsProxy
    ignoredBuiltDependencies ignoredOptionalDependencies initLicense initType initVersion key
    linkWorkspacePackages localAddress lockfile lockfileDir loglevel macosBackup
    maxTarballUnpackedSize mergeGitBranchLockfilesBranchPattern minimumReleaseAge
    minimumReleaseAgeExclude modulesDir namedRegistries neverBuiltDependencies noProxy
    nodeDownloadMirrors nodeLinker nodeOptions nodePackageMap nodePackageMapType nodeVersion
    noproxy npmPath npmrcAuthFile onlyBuiltDependencies onlyBuiltDependenciesFile
    packageImportMethod packages patchedDependencies patchesDir peerDependencyRules permissions
    pipelineBase pipelines pmOnFail pnpmfile pnprServer proxy publicHoistPattern publishBranch
    python referenceTime registries registry remoteCache reporter requiredScripts resolutionMode
    runtime runtimeOnFail savePrefix saveWorkspaceProtocol scriptShell sideEffectsCache skills
    stateDir storeDir storeIndexFormat supportedArchitectures symlinkedLockfileTargetDirs
    syncInjectedDepsAfterScripts tag tasks testPattern tools trustPolicy trustPolicyExclude
    trustPolicyIgnoreAfter update updateConfig useNodeVersion userAgent verifyDepsBeforeRun
    versioning virtualStoreDir virtualStoreType
    """.split()  # noqa: SIM905 (a list would take a line for each)
)
YARN = frozenset(
    """
    catalog catalogs packageExtensions

    approvedGitRepositories bstatePath caFilePath cacheFolder cacheMigrationMode changesetBaseRefs
    changesetIgnorePatterns checksumBehavior compressionLevel constraintsPath defaultLanguageName
    defaultProtocol defaultSemverRangePrefix deferredVersionFolder globalFolder httpProxy
    httpTimeout httpsCaFilePath httpsCertFilePath httpsKeyFilePath httpsProxy immutablePatterns
    initEditorConfig initFields initScope injectEnvironmentFiles installStatePath lastUpdateCheck
    lockfileFilename logFilters networkSettings nmHoistingLimits nmMode nodeLinker
    nodePackageMapType npmAuditExcludePackages npmAuditIgnoreAdvisories npmAuditRegistry
    npmAuthIdent npmAuthToken npmMinimalAgeGate npmPreapprovedPackages npmPublishAccess
    npmPublishRegistry npmRegistries npmRegistryServer npmScopes patchFolder plugins pnpDataPath
    pnpFallbackMode pnpIgnorePatterns pnpMode pnpShebang pnpUnpluggedFolder pnpZipBackend
    pnpmStoreFolder progressBarStyle rcFilename supportedArchitectures taskPoolMode
    telemetryInterval telemetryUserId unsafeHttpWhitelist virtualFolder winLinkType yarnPath
    """.split()  # noqa: SIM905 (as above)
)
