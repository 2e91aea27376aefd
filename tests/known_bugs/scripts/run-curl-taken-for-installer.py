"""Holds if curl reaches a web server that is no registry under `keel run`, as it does without.

keel looks for sources of packages in the arguments and variables of every program. An address
after `-f` or `-i`, one that ends as an archive does, and one in a variable with REGISTRY or
INDEX in its name all count. So today the agent answers for that whole host, with a 403. `curl
-f` fails, and the others exit 0 with keel's JSON in place of the content. The threat model says
that other hosts are passed on, with "whatever an install script chooses to download".
Control: a plain `curl ADDRESS` gets the content under keel, and every case does without keel.
"""

from lib.product import Cluster, Lab, require, run_check
from lib.run_kit import site

BODY = "the real content"
CASES = {
    "curl -f": ("curl -s -f $0/health", {}),
    "curl -i": ("curl -s -i $0/api/items", {}),
    "a .tar.gz": ("curl -sLO $0/terraform_1.9.0.tar.gz && cat terraform_1.9.0.tar.gz", {}),
    "a .zip": ("curl -s $0/test-data.zip", {}),
    "SCHEMA_REGISTRY_URL": ("curl -s $0/subjects", {"SCHEMA_REGISTRY_URL": "{}"}),
}


def check(lab: Lab) -> str:
    with Cluster(lab, mirrors=1) as cluster:
        client, wrong = cluster.client(), []
        plain = client.run("curl", "-s", f"{site(lab, BODY.encode())}/health")
        require(plain.out == BODY, "cannot judge: a plain curl does not get through")
        for name, (script, env) in CASES.items():
            url = site(lab, BODY.encode())
            command, env = ("sh", "-c", script, url), {k: v.format(url) for k, v in env.items()}
            require(client.plain(*command, env=env).out.endswith(BODY), f"cannot judge: {name} without keel")
            result = client.run(*command, env=env)
            if result.code or not result.out.endswith(BODY):
                print(f"{name}: exit {result.code}: {result.text.strip()[-150:]}")
                wrong.append(name)
    figure = f"{len(wrong)} of {len(CASES)} requests to a host that is no registry were refused {wrong}"
    require(not wrong, figure)
    return figure


run_check(check)
