"""Holds if `keel setup` and `--undo` never remove a line of a start-up file that keel did not
write.

The user tidies away the comment that ends keel's block, and goes on adding lines to the file.
The commands may refuse such a file, or mend it. Today a second `keel setup --yes` adds another
block, and the next one, or `--undo`, erases everything between the two, exits 0 and keeps no
copy. A line that the user has put inside a whole block is erased too.
Control: with the block untouched, `--undo` leaves exactly the user's lines.
"""

from lib.product import Cluster, Lab, require, run_check

BEFORE, LATER = "alias ll='ls -l'\n", "export DEPLOY_KEY=only-copy\ndeploy() { make deploy; }\n"


def check(lab: Lab) -> str:
    with Cluster(lab, mirrors=1) as cluster:
        client = cluster.client()

        def after(edit, *commands: str) -> str:
            (file := lab.folder() / ".bashrc").write_text(BEFORE)
            client.keel("setup", "--yes", "--file", file).ok("cannot judge: keel setup")
            file.write_text(edit(file.read_text().splitlines(keepends=True)))
            for command in commands:
                client.keel(*command.split(), "--yes", "--file", file)
            return file.read_text()

        whole = after(lambda lines: "".join(lines) + LATER, "setup", "setup --undo")
        require(whole == BEFORE + LATER, "cannot judge: an untouched block was not undone")
        cases = {
            "end mark gone, setup and undo": after(lambda lines: "".join(lines[:-1]) + LATER, "setup", "setup --undo"),
            "end mark gone, setup twice": after(lambda lines: "".join(lines[:-1]) + LATER, "setup", "setup"),
            "lines inside the block, setup": after(lambda lines: "".join(lines[:-1]) + LATER + lines[-1], "setup"),
        }
    lost = [name for name, text in cases.items() if not set(LATER.splitlines()) <= set(text.splitlines())]
    figure = f"the user's own lines were erased in {len(lost)} of {len(cases)} start-up files {lost}"
    require(not lost, figure)
    return figure


run_check(check)
