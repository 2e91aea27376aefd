"""`keel install` of a lockfile that names some npm tarballs."""

import base64
import json
import tarfile
from hashlib import sha512

DIES_AT_A_RENAME = """
import itertools, os, sys
from keelmirror.cli import main
last, counter = int(sys.argv.pop(1)), itertools.count()
def hook(event, paths):
    if event == "os.rename" and "/.venv/" in str(paths[0]) and next(counter) == last:
        os._exit(9)
sys.addaudithook(hook)
main()
"""


def lock(project, *tarballs, dev=()):
    """Make a folder a project that depends on exactly these. `dev` has some of their names."""
    root, packages = {"name": "project", "version": "1.0.0"}, {}
    for path in tarballs:
        with tarfile.open(path) as archive:
            manifest = json.load(archive.extractfile("package/package.json"))
        name, version = manifest["name"], manifest["version"]
        root.setdefault("devDependencies" if name in dev else "dependencies", {})[name] = version
        locked = packages[f"node_modules/{name}"] = {
            "version": version,
            "resolved": f"https://registry.npmjs.org/{name}/-/{name}-{version}.tgz",
            "integrity": "sha512-" + base64.b64encode(sha512(path.read_bytes()).digest()).decode(),
        }
        locked |= {
            key: manifest[key] for key in ("dependencies", "bundleDependencies") if key in manifest
        }
        locked |= {"dev": True} if name in dev else {}
        locked |= {"hasInstallScript": True} if "scripts" in manifest else {}
        for inner in manifest.get("bundleDependencies", ()):
            place = f"node_modules/{name}/node_modules/{inner}"
            packages[place] = {"version": manifest["dependencies"][inner], "inBundle": True}
    lockfile = {"name": "project", "lockfileVersion": 3, "packages": {"": root, **packages}}
    project.mkdir(parents=True, exist_ok=True)
    (project / "package.json").write_text(json.dumps(root))
    (project / "package-lock.json").write_text(json.dumps(lockfile))
    return project


def lock_published(project, published, *names):
    """Of the fixture `published`."""
    project.parent.mkdir(parents=True, exist_ok=True)
    for name in names:
        (project.parent / name).write_bytes(published[name])
    return lock(project, *(project.parent / name for name in names))


def keel_install(cluster, project, *words, mirrors=(), home="home", env=None, **options):
    """The home lies beside the project."""
    variables = {"KEEL_MIRRORS": ",".join(mirrors)} | (env or {})
    return cluster.keel(
        "install", *words, cwd=project, home=project.parent / home, env=variables, **options
    )


def installed(project):
    """The names and versions in node_modules."""
    manifests = (json.loads(it.read_text()) for it in project.glob("node_modules/*/package.json"))
    return {manifest["name"]: manifest["version"] for manifest in manifests}


def is_untouched(project):
    return sorted(path.name for path in project.iterdir()) == ["package-lock.json", "package.json"]
