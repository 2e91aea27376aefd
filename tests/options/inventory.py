"""All that can be typed after `keel`, read from the program, and what a command line uses of it.

A usage is a command, such as "token issue", or one spelling of an option, such as "log -n".
"""

import inspect
import re
from functools import cache
from importlib import import_module

import click

from keelmirror import cli

HELP = ("-h", "--help")


@cache
def commands():
    """By name, with "" for `keel` itself: each option, and whether a value follows it."""
    found = {"": _parsed_by_hand(cli.main, cli._dispatch)}
    for group in cli.COMMANDS.values():
        for name, (place, _) in group.items():
            module, attribute = place.split(":")
            module = import_module(f"{cli.__name__}.{module}")
            command = getattr(module, attribute)
            if isinstance(command, click.Command):
                found |= _parsed_by_click(name, command)
            else:
                found[name] = _parsed_by_hand(module)
    return found


def _parsed_by_click(name, command):
    options = {
        spelling: not (option.is_flag or option.count)
        for option in command.params
        if isinstance(option, click.Option)
        for spelling in (*option.opts, *option.secondary_opts)
    }
    found = {name: options | dict.fromkeys(HELP, False)}
    for word, subcommand in getattr(command, "commands", {}).items():
        found |= _parsed_by_click(f"{name} {word}", subcommand)
    return found


def _parsed_by_hand(*parsers):
    """Every string in their source that has the form of an option."""
    source = "".join(map(inspect.getsource, parsers))
    return dict.fromkeys(re.findall(r'"(--?[A-Za-z][\w-]*)=?"', source), False)


def usage(command, option):
    return f"{command} {option}".strip()


def all_usages():
    options = {usage(name, option) for name, options in commands().items() for option in options}
    groups = {name.rpartition(" ")[0] for name in commands()}
    return options | (commands().keys() - groups)


def usages_in(arguments):
    """An option's value and the arguments of a wrapped program are not options."""
    name, words = "", list(arguments)
    while words and (longer := usage(name, words[0])) in commands():
        name, words = longer, words[1:]
    options, used = commands()[name], set()
    while words and (word := words.pop(0)) != "--":
        spelling, joined, _ = word.partition("=")
        if spelling in options:
            used.add(spelling)
            if options[spelling] and not joined:
                words = words[1:]
        elif name == "run":
            break
    if helps := used.intersection(HELP):  # nothing else is acted on
        return {usage(name, option) for option in helps}
    return {name, *(usage(name, option) for option in used)}
