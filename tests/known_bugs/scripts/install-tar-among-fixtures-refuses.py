"""Holds if a valid npm package installs although one of its test fixtures is an uncompressed .tar
(P5).

No installer unpacks that file. Today keel takes each block of it that looks like a header for a
member of the package itself:
- a fixture with a node_modules in it counts as bundled, so the package is refused once the
  release in the fixture is revoked;
- a fixture that ends in a pax header, as a test of tar readers has, is refused by `keel install`
  with nothing stopped.
Controls: plain npm installs each, and the revoked release is nowhere in its tree. With the
fixtures gzipped, keel installs them too.
"""

import gzip
import io
import tarfile
import time

from lib.reportkit import has, npm_tar, require, run_check, said, site, tar_of, zipped


def cut_after_pax_header() -> bytes:
    with tarfile.open(fileobj=(buffer := io.BytesIO()), mode="w", format=tarfile.PAX_FORMAT) as archive:
        archive.addfile(tarfile.TarInfo("long/" * 60 + "name.txt"))
    return buffer.getvalue()[:1024]


def check(lab):
    manifest = '{"name": "victim", "version": "1.0.0"}'
    fixtures = {"layer": tar_of({"app/node_modules/victim/package.json": manifest}), "pax": cut_after_pax_header()}
    with site(lab, max_age=10) as s:
        s.plain.add_npm("victim", "1.0.0")
        for kind, data in fixtures.items():
            for name, file in ((kind, {"test/one.tar": data}), (f"{kind}-gzipped", {"test/one.tgz": gzip.compress(data)})):
                s.plain.add_npm(
                    name, "1.0.0", data=zipped(npm_tar({"name": name, "version": "1.0.0"}, file | {"test/two.js": ""}))
                )
        s.cluster.revoke("pkg:npm/victim@1.0.0")
        time.sleep(s.cluster.max_age)

        def installs(name: str) -> bool:
            _made, folder = s.js("npm", {name: "1.0.0"}, keel=False)
            require(has(folder, name) and not [*folder.rglob("victim")], f"cannot judge: plain npm, with {name}")
            lab.sh("rm", "-r", folder / "node_modules")
            result = s.machine.keel("install", cwd=folder, env={"PATH": f"{s.paths['npm']}:{s.machine.env['PATH']}"})
            print(f"{name}: {said(result, 200)}")
            return bool(has(folder, name))

        s.machine.may_have_agent = True
        require(all(installs(f"{it}-gzipped") for it in fixtures), "cannot judge: it fails with gzipped fixtures too")
        refused = [it for it in fixtures if not installs(it)]
    figure = f"{len(refused)} of 2 valid packages are refused for a .tar among their fixtures {refused}"
    require(not refused, figure)
    return figure


run_check(check, setup=False)
