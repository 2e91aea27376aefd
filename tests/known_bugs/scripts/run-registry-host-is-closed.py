"""Holds if a script reaches the other services of a host that is also the user's registry.

GitLab, Artifactory and Nexus have their API, and files that are no packages, on the registry's
host. Once .npmrc names it, the agent answers for all its paths, to any program. So today curl
gets a 403 from keel for the API, and exits 0 with that page. docs/installers.md says that the
agent answers for "each host".
Control: it works without keel, and under keel while no setting names the host.
"""

from lib.product import Cluster, Lab, StaticRegistry, require, run_check


def check(lab: Lab) -> str:
    forge = StaticRegistry(lab)
    forge.pages["/api/v4/projects/7/pipelines"] = "application/json", b"[]"
    command = "curl", "-s", f"{forge.url}/api/v4/projects/7/pipelines"
    with Cluster(lab, mirrors=1) as cluster:
        client = cluster.client()
        require(client.run(*command).out == "[]", "cannot judge: a host that nothing names")
        with open(client.home / ".npmrc", "a") as file:
            file.write(f"@team:registry={forge.url}/api/v4/packages/npm/\n")
        require(client.plain(*command).out == "[]", "cannot judge: without keel")
        result = client.run(*command)
    require(result.out == "[]", f"curl exited {result.code} with this for the forge's API: {result.out[:130]}")
    return "the forge's API is in reach"


run_check(check)
