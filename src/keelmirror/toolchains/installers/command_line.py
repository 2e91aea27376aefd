"""Reading an installer's command line just enough to vet it."""

from collections.abc import Collection, Sequence


class Words:
    """Options and plain words. `valued` are the options that take a value.

    After `stop_at` plain words, the rest belongs to another program. An option that is not known
    may take a value too, so one of the `commands` counts before a word that follows such an option.
    """

    def __init__(
        self,
        arguments: Sequence[str],
        valued: Collection[str],
        stop_at: int | None = None,
        commands: Collection[str] = (),
    ) -> None:
        valued = {*valued, *_valued_before(arguments, valued, commands)} if commands else valued
        self.plain: list[str] = []
        self._arguments = arguments
        self._options: list[tuple[str, str, range]] = []
        at, self.end = 0, len(arguments)  # `end` is where the options end
        while at < len(arguments):
            word, start, at = arguments[at], at, at + 1
            if word == "--":
                self.plain += arguments[at:]
                self.end = start
                break
            if word == "-" or not word.startswith("-"):
                self.plain.append(word)
                if len(self.plain) == stop_at:
                    self.end = start
                    break
                continue
            for name, value in _split(word, valued):
                if value is None and name in valued and at < len(arguments):
                    value, at = arguments[at], at + 1
                self._options.append((name, value or "", range(start, at)))

    def has(self, *names: str) -> bool:
        return any(name in names for name, _, _ in self._options)

    def is_on(self, short: str, long: str) -> bool:
        """Whether a switch is surely on. npm and pnpm read a `false` after one as its value."""
        said = [it for it in self._options if it[0] in (short, long, f"--no-{long[2:]}")]
        return any(
            name in (short, long)
            and value in ("", "true")
            and "false" not in self._arguments[span.stop : span.stop + 1]
            for name, value, span in said[-1:]
        )

    def names(self) -> list[str]:
        return [name for name, _, _ in self._options]

    def values(self, *names: str) -> list[str]:
        return [value for name, value, _ in self._options if name in names]

    def value(self, *names: str) -> str:
        return "".join(self.values(*names)[-1:])

    def rewritten(self, without: Collection[str] = (), more: Sequence[str] = ()) -> list[str]:
        """The arguments without some long options, and with more after all the others."""
        gone = {at for name, _, span in self._options if name in without for at in span}
        kept = [word for at, word in enumerate(self._arguments[: self.end]) if at not in gone]
        return [*kept, *more, *self._arguments[self.end :]]


def _valued_before(
    arguments: Sequence[str], valued: Collection[str], commands: Collection[str]
) -> list[str]:
    """The options that must take a value if there is to be a command."""
    found, at = [], 0
    while at < len(arguments) and (word := arguments[at]).startswith("-") and word != "--":
        at += 1
        name, value = (_split(word, valued) or [("", "")])[-1]
        following = "".join(arguments[at : at + 1])
        if value is None and (
            name in valued or not (following in commands or following.startswith("-"))
        ):
            found.append(name)
            at += 1
    return found if "".join(arguments[at : at + 1]) in commands else []


def _split(word: str, valued: Collection[str]) -> list[tuple[str, str | None]]:
    if word.startswith("--"):
        name, equals, value = word.partition("=")
        return [(name, value if equals else None)]
    options: list[tuple[str, str | None]] = []
    for at, letter in enumerate(word[1:], 2):  # as in -qUr FILE, or -rFILE
        if f"-{letter}" in valued:
            return [*options, (f"-{letter}", word[at:].removeprefix("=") or None)]
        options.append((f"-{letter}", None))
    return options
