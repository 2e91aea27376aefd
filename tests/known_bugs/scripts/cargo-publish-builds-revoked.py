"""Holds if `keel run -- cargo publish` builds no revoked crate.

Before it uploads, Cargo builds the package, and so runs the build scripts of its dependencies,
on the machine that has the publishing token. A library that commits no Cargo.lock depends on
victim 1.0.0, which is revoked. Today that build uses the user's own network and cache: the
revoked crate's build script runs, and the command exits 0. docs/cargo.md admits that "only its
lockfile and vendored crates are checked".
Controls: the publish works before the revocation, and `cargo build` is refused after it.
"""

from lib.ecosystems_kit import Index, cargo_machine, cargo_project, show, stop, token_of
from lib.product import Cluster, Lab, require, run_check


def check(lab: Lab) -> str:
    index, witness = Index(lab), lab.folder() / "ran"
    index.add("victim", files={"build.rs": f'fn main() {{ std::fs::write("{witness}", "").unwrap(); }}'})
    with Cluster(lab, mirrors=1, arguments=["--upstream", f"cargo={index.url}"]) as cluster:
        machine = cargo_machine(cluster, index.url)
        with (machine.home / ".cargo/config.toml").open("a") as settings:
            print(f'[registries.keel]\nindex = "sparse+{machine.agent_url}/cargo/"', file=settings)
        machine.env["CARGO_REGISTRIES_KEEL_TOKEN"] = token_of(cluster)

        def cargo(name, *arguments):
            return machine.run("cargo", *arguments, cwd=cargo_project(lab, 'victim = "1"', "victim", name=name))

        cargo("first", "publish", "--registry", "keel").ok("cannot judge: a publish before the revocation")
        stop(cluster, "pkg:cargo/victim@1.0.0")
        witness.unlink(missing_ok=True)
        require(cargo("second", "build").code and not witness.exists(), "cannot judge: `cargo build` went ahead")
        result = show(cargo("second", "publish", "--registry", "keel"), 10)
    figure = f"`cargo publish` exits {result.code}; the revoked crate's build script ran: {witness.exists()}"
    require(not witness.exists(), figure)
    return figure


run_check(check)
