"""Telling an interpreter's own options from its script and that script's arguments."""

from __future__ import annotations

_SHELLS = "sh", "bash", "dash"
# How Node's options end that take a value.
_OF_NODE = (
    *("-r", "-C", "-require", "-import", "-loader", "-conditions", "-title", "-rejections"),
    *("-disable-warning", "-redirect-warnings", "-file", "-exists", "-dir", "-name", "-config"),
    *("-port", "-order", "-type", "-size", "-list", "-interval", "-path", "-proto"),
)


def own_words(interpreter: str, words: list[str]) -> list[str]:
    """From the program up to its script or module, or up to the option that gives it code."""
    for at, word in enumerate(words[1:], 1):
        if at > 1 and _takes_value(interpreter, words[at - 1]):
            continue
        if not word.startswith("-"):
            return words[: at + 1]
        if _gives_code(interpreter, word):
            return words[:at]
    return words


def _takes_value(interpreter: str, option: str) -> bool:
    if not option.startswith("-") or "=" in option:
        return False
    if interpreter in _SHELLS:
        return option in ("--rcfile", "--init-file") or _letters(option).endswith(("o", "O"))
    if interpreter == "java":
        is_long = option.startswith("--") and option != "--enable-preview"
        return is_long or option in ("-cp", "-classpath", "-p")
    if interpreter.startswith("node"):
        return option.endswith(_OF_NODE)
    return option == "--check-hash-based-pycs" or _after_switches(option) in ("W", "X")


def _gives_code(interpreter: str, option: str) -> bool:
    """In the next word, or on standard input."""
    if interpreter in _SHELLS:
        return not {"c", "s"}.isdisjoint(_letters(option))
    if interpreter.startswith("node"):
        return option.partition("=")[0] in ("-", "-e", "-p", "-pe", "--eval", "--print")
    return option == "-" or (interpreter != "java" and _after_switches(option).startswith("c"))


def _letters(option: str) -> str:
    return "" if option.startswith("--") else option[1:]


def _after_switches(option: str) -> str:
    """Python's, which take no value."""
    return _letters(option).lstrip("bBdEiIOPqRsSuvx")
