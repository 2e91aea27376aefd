"""Tarballs that break a rule or a habit, and bundle `inner` 1.0.0 all the same."""

import gzip
import json
import tarfile
import zlib

CODE = "// the bundled code\n"
END = bytes(1024)


def member(name, content="", form=tarfile.PAX_FORMAT, **fields):
    data = content if isinstance(content, bytes) else content.encode()
    info = tarfile.TarInfo(name)
    info.size = len(data)
    for key, value in fields.items():
        setattr(info, key, value)
    return info.tobuf(form) + data + bytes(-len(data) % 512)


def package_json(name, **fields):
    package = {"name": name, "version": "1.0.0", "dependencies": {"inner": "1.0.0"}}
    return json.dumps(package | {"bundleDependencies": ["inner"]} | fields)


INNER = '{"name": "inner", "version": "1.0.0"}'


def bundle(text=INNER, folder="package/node_modules/inner", **fields):
    described = member(f"{folder}/package.json", text, **fields) if text is not None else b""
    return described + member(f"{folder}/index.js", CODE, **fields)


def odd_tarballs(name):
    """Each form's bytes, for a package called `name`."""

    def own(top="package", **fields):
        return member(f"{top}/package.json", package_json(name, **fields))

    def with_inner(text):
        return gzip.compress(own() + bundle(text) + END)

    def with_field(text):
        odd = package_json(name).replace("{", '{"odd": ' + text + ", ", 1)
        return gzip.compress(member("package/package.json", odd) + bundle() + END)

    def linked(path, target, kind=tarfile.SYMTYPE):
        link = member(f"package/{path}", type=kind, linkname=target)
        plain = own(dependencies={}, bundleDependencies=[])
        return gzip.compress(plain + bundle(folder="package/vendor/inner") + link + END)

    def carrying(data):
        needs = own(dependencies={"inner": "file:inner.tgz"}, bundleDependencies=[])
        return gzip.compress(needs + member("package/inner.tgz", data) + END)

    plain, long = own() + bundle() + END, "p" * 160
    folder = member("package/lib", type=tarfile.DIRTYPE, size=4096)
    return {
        "ordinary": gzip.compress(plain),
        "not-gzipped": plain,
        "gzipped-twice": gzip.compress(gzip.compress(plain)),
        "zlib": zlib.compress(plain),
        "two-gzip-members": gzip.compress(own()) + gzip.compress(bundle() + END),
        "trailing-garbage": gzip.compress(plain) + b"\0garbage",
        "garbage-in-tar": gzip.compress(plain + b"garbage" * 200),
        "no-end-marker": gzip.compress(own() + bundle()),
        "after-one-null-block": gzip.compress(own() + bytes(512) + bundle() + END),
        "after-end-marker": gzip.compress(own() + END + bundle() + END),
        "after-bad-header": gzip.compress(own() + b"?" * 512 + bundle() + END),
        "after-sized-folder": gzip.compress(own() + folder + bundle() + END),
        "in-a-skipped-member": gzip.compress(
            own() + member("package/a", bundle(), linkname="b") + END
        ),
        "short-version": gzip.compress(own(version="1.0") + bundle() + END),
        "no-version": gzip.compress(own(version=None) + bundle() + END),
        "no-package-json": gzip.compress(bundle() + END),
        "half-emoji": with_field('"\\ud83d"'),
        "huge-numbers": with_field(f"[1e999, {'9' * 5000}]"),
        "deep-json": with_field("[" * 3000 + "]" * 3000),
        "dot-top": gzip.compress(own(".") + bundle(folder="./node_modules/inner") + END),
        "empty-top": gzip.compress(own("") + bundle(folder="/node_modules/inner") + END),
        "two-tops": gzip.compress(own() + bundle(folder="other/node_modules/inner") + END),
        "untidy-path": gzip.compress(own() + bundle(folder="package/node_modules/./inner/") + END),
        "pax-path": gzip.compress(own() + bundle(folder=f"{long}/node_modules/inner") + END),
        "gnu-path": gzip.compress(
            own() + bundle(folder=f"{long}/node_modules/inner", form=tarfile.GNU_FORMAT) + END
        ),
        "ustar-prefix": gzip.compress(
            own() + bundle(folder=f"{'p' * 90}/node_modules/inner", form=tarfile.USTAR_FORMAT) + END
        ),
        "duplicate-first": gzip.compress(own() + bundle() + bundle(INNER.replace("1", "2")) + END),
        "duplicate-last": gzip.compress(own() + bundle(INNER.replace("1", "2")) + bundle() + END),
        "inner-half-emoji": with_inner(INNER.replace("{", '\ufeff{"a": "\\ud83d", ')),
        "inner-short-version": with_inner('{"name": "inner", "version": "v1.0"}'),
        "inner-without-name": with_inner('{"version": "1.0.0"}'),
        "inner-with-other-name": with_inner('{"name": "other", "version": "1.0.0"}'),
        "inner-without-version": with_inner('{"name": "inner"}'),
        "inner-unparsable": with_inner("{"),
        "inner-only-a-folder": with_inner(None),
        "linked-folder": linked("node_modules/inner", "../vendor/inner"),
        "linked-node-modules": linked("node_modules", "vendor"),
        "hard-link": linked(
            "node_modules/inner/package.json", "package/vendor/inner/package.json", tarfile.LNKTYPE
        ),
        "carried-not-gzipped": carrying(bundle(folder="package") + END),
        "carried-odd-bundler": carrying(own(version="x") + bundle() + END),
    }
