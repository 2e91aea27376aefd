"""In a `keel setup` shell, uv should get no revoked wheel, whoever starts it (P3, SETUP-2).

The trigger: a static build tool, as one written in Go, starts uv with an environment of its own. uv installs the revoked wheel, exit 0.
The cause: such a shell is not below the gate, and `run/trigger.py` reaches an installer only by a preloaded library or a variable.
Control: the same tool, linked dynamically, is refused.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from gate2_kit import bench, loud_wheel, show
from install_kit import write
from product import require, run_check

TOOL = "#include <unistd.h>\nint main(int n, char **a) { char *env[] = {a[1], 0}; execve(a[2], a + 2, env); return 127; }\n"


def check(lab):
    victim, top = loud_wheel(lab), write(lab.folder(), {"tool.c": TOOL})
    lab.sh("sh", "-ec", "cc -o dynamic tool.c; cc -static -o static tool.c", cwd=top).ok(
        "cannot judge: no C compiler"
    )
    with bench(lab, victim) as here:
        machine = here.machine()
        here.revoke(victim)

        def build(tool):
            venv = lab.venv(pip=False)
            steps = f'eval "$({lab.keel} setup --env || echo false)"; export TOOL={top / tool}; '
            steps += f"sh -c '$TOOL HOME=$HOME $TOOLS/uv pip install --python {venv}/bin/python victim==1.0'"
            return machine.plain("sh", "-ec", steps), victim.installed_in(venv)

        result, is_there = build("dynamic")
        require(
            show("control", result).code and "revoked" in result.text and not is_there,
            "cannot judge: the control",
        )
        result, is_there = build("static")
    require(not is_there, f"uv installed the revoked wheel, exit {show('static', result).code}")
    return f"exit {result.code}"


run_check(check, setup=False, limit=175)
