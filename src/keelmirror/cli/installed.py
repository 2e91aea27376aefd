"""How the answer of `keel who --installed` is shown."""

from keelmirror.cli.report import count, table
from keelmirror.errors import inert
from keelmirror.incident.installed import count_machines
from keelmirror.incident.who import Row

SHOWN = 5  # of a row's packages, and of the targets in a line


def install_lines(answer: Row, targets: int) -> list[str]:
    rows, refused, nobody = answer["installs"], answer["refused"], answer["nobody"]
    never_stopped = answer.get("never_stopped")
    when = "" if never_stopped is None else " after its stop"
    lines = [f"No install{when} is on record."]
    if rows:
        gone = sum(bool(it["gone"]) for it in rows)
        lines = [*_table(rows), "", f"{count(answer['machines'], 'machine')} installed it{when}."]
        if unsure := sum(it["unsure"] for it in rows):
            lines.append(
                f"In {unsure:,} of {count(len(rows), 'row')}, marked ?, it was in the cache or the"
                " daemon that the command used, and keel cannot tell whether that took it."
            )
        if gone:
            lines.append(f"In {gone:,} of {count(len(rows), 'row')}, a later install lacked it.")
    if rows and nobody:
        lines.append(f"No install{when} is on record of {_share(nobody, targets)}")
    if targets > 1 and answer["unlisted"]:
        lines.append(f"The catalog lacks {_share(answer['unlisted'], targets)}")
    if never_stopped:
        lines.append(f"No stop is on record of {_share(never_stopped, targets)}")
    if refused:
        names = sorted({inert(it["machine"]) for it in refused})
        lines.append(
            f"It was refused to {count(count_machines(refused), 'machine')}: {_few(names)}"
        )
    return lines


def _table(rows: list[Row]) -> list[str]:
    is_after = "seconds_after" in rows[0]
    times = ("began", "after") if is_after else ("first", "last")
    columns = "machine", "address", "token", *times, "gone", "folder", "job"
    cells = [[*(column.upper() for column in columns), "PACKAGES"]]
    for row in rows:
        more = (
            {"began": row["first"], "after": f"{row['seconds_after']:,.1f} s"} if is_after else {}
        )
        texts = (inert(more.get(it) or row[it] or "-") for it in columns)
        cells.append([*texts, "? " * row["unsure"] + inert(_few(row["packages"]))])
    return table(cells)


def _share(names: list[str], total: int) -> str:
    return (f"{len(names):,} of the {total:,} targets: " if total > 1 else "") + _few(names)


def _few(names: list[str]) -> str:
    rest = len(names) - SHOWN
    return ", ".join(names[:SHOWN]) + f" and {rest:,} more" * (rest > 0)
