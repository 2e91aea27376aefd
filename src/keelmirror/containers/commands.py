"""The stored images that a command of `podman` or `docker` takes files from.

`COPY --from` and an export start no container, and their results do not name their source. So a
wrapper of the command asks first. It asks the program, since Docker's store is only root's to read.
"""

import os
import re
import subprocess
import tempfile
from contextlib import suppress
from hashlib import sha256
from typing import Any

from keelmirror.containers.containerfile import Build, images_used
from keelmirror.containers.docker import in_full
from keelmirror.containers.image import UNREADABLE, Image, parse_json, sha256_of

MAX_FILE_BYTES = 4 << 20
# Of the options before a verb. The others have a value.
_SWITCHES = {"-D", "--debug", "--tls", "--tlsverify", "-r", "--remote", "--syslog", "--noout"}
_SWITCHES |= {"--transient-store", "-h", "--help", "-v", "--version"}
_TRUE = "1", "t", "true"  # as Go reads a switch's value
_BUILD = "build", "b"
_PULL_OPTIONS = {"--platform", "--os", "--arch", "--variant", "--authfile", "--creds", "--cert-dir"}
_PULL_OPTIONS |= {"--signature-policy", "--decryption-key"}
_GROUPS = "image", "container", "builder", "buildx"
_NO_CONTEXT = "-t", "--tag", "-f", "--file", "-o", "--output", "--target", "--build-arg"
_BUILD_SWITCHES = {"-q", "--quiet", "--no-cache", "--pull", "--rm", "--force-rm", "--layers"}
_BUILD_SWITCHES |= {
    "--load",
    "--push",
    "--squash",
    "--squash-all",
    "--tls-verify",
}  # the usual ones
_JOINED = re.compile("(-[qDps])([a-zA-Z].*)", re.DOTALL)  # a switch and the next option: -qf FILE
_ARCHITECTURES = {"x86_64": "amd64", "aarch64": "arm64"}


class Command:
    def __init__(self, arguments: list[str]) -> None:
        at = _after_options(arguments, 1)
        self._program = arguments[:at]  # with the options that choose a store or a daemon
        if arguments[at : at + 1] and arguments[at] in _GROUPS:
            at = _after_options(arguments, at + 1)
        self._verb, *words = arguments[at:] or [""]
        self._words = [it for word in words for it in _apart(word)]
        self._names = self._sources()

    def images(self) -> list[Image]:
        """Those that are stored, and those that are pinned by a digest, for which BuildKit's cache
        asks no registry. The others have to be pulled, which is judged too.
        """
        pinned = filter(None, map(_pinned, self._names))
        return [*map(_image, self._inspect("image", self._names)), *pinned]

    def bases(self, images: list[Image]) -> list[Image]:
        listed = self._run("images", "--quiet", "--no-trunc").decode().split()
        others = (_image(it) for it in self._inspect("image", [*dict.fromkeys(listed)]))
        keys = {it.key for it in images}
        return [
            it for it in others if it.key not in keys and any(i.has_layers_of(it) for i in images)
        ]

    def pull_ahead(self) -> bool:
        """If the build would, since a name may have moved on to a fix."""
        if is_due := self._pull_policy() in (*_TRUE, "always", "newer", "ifnewer"):
            self._pull(self._names)
        return is_due

    def pull_unjudged(self) -> None:
        """What Podman's build would pull, since it asks some registries past the agent."""
        is_build = self._verb in _BUILD and self._names and self._is_podman()
        if is_build and not self._never_pulls() and not self.pull_ahead():
            self._pull([it for it in self._names if not self._inspect("image", [it])])

    def _pull(self, names: list[str]) -> None:
        options = [f"{name}={it}" for name in _PULL_OPTIONS for it in self._values(name)]
        options += (it for it in self._words if it.startswith("--tls-verify"))
        for name in names:
            self._run("pull", "--quiet", *options, name)

    def _never_pulls(self) -> bool:
        """Before version 5, Podman takes `--pull=false` for pulling what is missing."""
        if (policy := self._pull_policy()) in ("0", "f", "false"):
            return not re.search(rb"version [0-4]\.", self._run("--version"))
        return policy == "never"

    def _pull_policy(self) -> str:
        if self._is_on("--pull-never") or self._is_on("--pull-always"):
            return "never" if self._is_on("--pull-never") else "always"
        return self._switch("--pull")

    def _switch(self, *names: str) -> str:
        """The last value of an option that needs none, in lower case."""
        given = (it.partition("=") for it in self._words)
        return ["", *(it if has else "true" for name, has, it in given if name in names)][
            -1
        ].lower()

    def _is_on(self, *names: str) -> bool:
        return self._switch(*names) in _TRUE

    def _is_podman(self) -> bool:
        """Some systems call it `docker`."""
        is_docker = os.path.basename(self._program[0]) == "docker"
        return not is_docker or b"podman" in self._run("--version").lower()

    def _sources(self) -> list[str]:
        plain = [it for it in self._words if not it.startswith("-")]
        if self._verb in _BUILD:
            return images_used(self._containerfile(), self._build())
        if self._verb == "cp":
            containers = [it.partition(":")[0] for it in plain[:1] if ":" in it]
        elif self._verb == "export" or (self._verb == "commit" and self._is_on("--squash", "-s")):
            containers = [it for it in plain if it not in self._values("-o", "--output")]
        else:
            return []
        return [it["Image"] for it in self._inspect("container", containers) if it.get("Image")]

    def _build(self) -> Build:
        def last(option: str) -> str:
            return ["", *self._values(option)][-1]

        files = map(_start_of, self._values("--build-arg-file"))
        lines = (it for data in files for it in os.fsdecode(data).splitlines())
        given = (it.partition("=") for it in (*lines, *self._values("--build-arg")))
        arguments = {
            name: value if has_value else os.environ[name]
            for name, has_value, value in given
            if has_value or name in os.environ
        }
        own = _ARCHITECTURES.get(os.uname().machine, os.uname().machine)
        wanted = [*last("--platform").split(",")[0].split("/")[1:], own][0]
        return Build(
            arguments,
            {"TARGETARCH": wanted, "BUILDARCH": own, "TARGETOS": "linux", "BUILDOS": "linux"},
            dict(it.partition("=")[::2] for it in self._values("--build-context")),
            last("--target"),
            last("--from"),
            drops_layers=self._is_on("--squash-all")
            or any(map(_is_of_files, self._values("-o", "--output"))),
        )

    def _containerfile(self) -> str:
        """Empty if it is not on this machine, or in an archive."""
        pairs = zip(["", *self._words], self._words, strict=False)
        ranked = sorted(pairs, key=lambda pair: not _may_take_value(pair[0]))
        plain = [it for before, it in ranked if before not in _NO_CONTEXT]
        context = next((it for it in reversed(plain) if it == "-" or os.path.isdir(it)), ".")
        if not (names := self._values("-f", "--file")):
            has_own = os.path.isfile(f"{context}/Containerfile") and self._is_podman()
            usual = ("Containerfile", "Dockerfile", "dockerfile")[not has_own :]
            paths = (f"{context}/{it}" for it in usual)
            is_remote = context == "." and "." not in plain and any("://" in it for it in plain)
            names = ["-"] if context == "-" else [*filter(os.path.isfile, paths)][: not is_remote]
        paths = (it if it == "-" or os.path.exists(it) else f"{context}/{it}" for it in names)
        texts = (_peek_at_input() if it == "-" else _start_of(it) for it in paths)
        return b"\n".join(texts).decode("utf-8-sig", "replace")

    def _values(self, *options: str) -> list[str]:
        found = []
        for before, word in zip(["", *self._words], self._words, strict=False):
            name, has_value, value = word.partition("=")
            if before in options:
                found.append(word)
            elif has_value and name in options:
                found.append(value)
            elif word[:2] in options and word[2:]:
                found.append(word[2:])
        return found

    def _inspect(self, kind: str, names: list[str]) -> list[Any]:
        """Both programs describe those that they have, and then fail for the others."""
        with suppress(*UNREADABLE):
            return list(parse_json(self._run(kind, "inspect", "--", *names))) if names else []
        return []

    def _run(self, *words: str) -> bytes:
        command = [*self._program, *words]
        return subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True).stdout


def _after_options(arguments: list[str], at: int) -> int:
    while at < len(arguments) and (word := arguments[at]).startswith("-"):
        is_whole = word in _SWITCHES or "=" in word or (word[1:2] != "-" and len(word) > 2)
        at += 1 if is_whole else 2
    return at


def _apart(word: str) -> list[str]:
    return [found[1], *_apart(f"-{found[2]}")] if (found := _JOINED.fullmatch(word)) else [word]


def _may_take_value(word: str) -> bool:
    return word.startswith("--") and "=" not in word and word not in _BUILD_SWITCHES


def _is_of_files(output: str) -> bool:
    return "type=" not in output or bool({"type=local", "type=tar"} & {*output.split(",")})


def _start_of(path: str) -> bytes:
    if os.path.isfile(path):  # reading a pipe would leave nothing for the program
        with suppress(OSError), open(path, "rb") as file:
            return file.read(MAX_FILE_BYTES)
    return b""


def _peek_at_input() -> bytes:
    """Nothing of an archive. The program then reads what this has taken, and the rest."""
    start = bytearray()
    while more := os.read(0, MAX_FILE_BYTES - len(start)):
        start += more
    reading, writing = os.pipe()
    with tempfile.TemporaryFile() as copy:
        copy.write(start)
        copy.seek(0)
        command = ["cat", f"/dev/fd/{copy.fileno()}", *["-"] * (len(start) == MAX_FILE_BYTES)]
        subprocess.Popen(command, stdout=writing, pass_fds=[copy.fileno()])
    os.close(writing)
    os.dup2(reading, 0)
    return b"" if b"\0" in start else bytes(start)


def _pinned(name: str) -> Image | None:
    """Nothing is known of it but a digest, which may be an index's."""
    if not (digests := sha256_of([name.partition("@")[2]])):
        return None
    return Image(sha256(name.encode()).hexdigest(), [in_full(name)], digests, [], digests)


def _image(described: Any) -> Image:
    """Its key is not the store's, so that it replaces no fuller record of the same image."""
    config = described["Id"].removeprefix("sha256:")
    lists = (described.get(it) or () for it in ("RepoTags", "RepoDigests", "NamesHistory"))
    names = [*dict.fromkeys(in_full(it) for each in lists for it in each)]
    pulled = [*dict.fromkeys(sha256_of([it.partition("@")[2] for it in names]))]
    image = Image(sha256(config.encode()).hexdigest(), names, pulled, [config], [*pulled])
    image.configure(
        {
            "rootfs": {"diff_ids": (described.get("RootFS") or {}).get("Layers")},
            "history": described.get("History"),
            "config": described.get("Config"),
            "created": not (described.get("Created") or "0001").startswith("0001"),
        }
    )
    return image
