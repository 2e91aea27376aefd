"""Searching a mirror's catalog by name. The answer is unsigned, and only says what to look up."""

from typing import Annotated

import msgspec

SEARCH = "/v1/search"  # ProjectQuery, to a mirror; ProjectPage
PAGE_ROWS = 50

Text = Annotated[str, msgspec.Meta(max_length=500)]


class ProjectQuery(msgspec.Struct, frozen=True):
    text: Text = ""  # a part of a name. Without one, all that have files are listed by name
    ecosystem: Text = ""
    own: bool = False  # only those that are published here
    after: Text = ""  # the `next` of the page before


class ProjectRow(msgspec.Struct, frozen=True):
    ecosystem: str
    name: str
    own: bool


class ProjectPage(msgspec.Struct, frozen=True):
    rows: Annotated[list[ProjectRow], msgspec.Meta(max_length=PAGE_ROWS)]
    next: Text = ""
