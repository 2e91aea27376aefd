"""Holds if one `keel fetch` delivers valid packages whose files happen to have the same name (P5).

Go names a module's files by its version alone, so any two modules at v1.0.0 clash. Today the
call exits 1 with "both have a file v1.0.0.zip", and delivers nothing. Any names or subfolders
will do.
Control: each module can be fetched alone, and two of different versions together.
"""

from lib import formats
from lib.product import Lab, require, run_check
from lib.promise_kit import world


def check(lab: Lab) -> str:
    folder = lab.folder()
    one, other, later = (
        formats.build(folder, "golang", *it) for it in (("left", "1.0.0"), ("right", "1.0.0"), ("later", "1.1.0"))
    )
    with world(lab, 90, replicas=1, mirrors=1) as rig:
        rig.admin.keel("publish", one.path, other.path, later.path).ok("cannot judge: keel publish")

        def arrived(*modules):
            fetched = rig.client().fetch(*modules)
            print(fetched.result.text.strip()[:200])
            return sum(fetched.code == 0 and it.data in fetched.files.values() for it in modules)

        require(arrived(other) == 1 and arrived(one, later) == 2, "cannot judge: Go modules cannot be fetched at all")
        figure = f"{(count := arrived(one, other))} of 2 valid Go modules at v1.0.0 arrive when they are fetched together"
    require(count == 2, figure)
    return figure


run_check(check)
