#!/usr/bin/env bash
# conda.sh PROGRAM FOLDER PACKAGE... puts a program at FOLDER/PROGRAM: conda-forge's build, in the
# version that the tests were written for, or the machine's own if micromamba cannot get that.
set -euo pipefail
program=$1 script=$(readlink -f "$0")
mkdir -p "$2" && cd "$2"
shift 2
rm -rf "$program" env

# micromamba gives up on a download after seconds, and with --quiet it does not say why.
create() {
    for pause in 0 10 30 60; do
        sleep "$pause"
        # One at a time, since they share one cache of packages. A later try reads the index anew.
        said=$(flock "$script" micromamba create --yes --prefix "$PWD/env" --override-channels --channel conda-forge \
            --repodata-ttl "$((pause ? 0 : 600))" "$@" 2>&1) && return
        printf 'micromamba could not install %s:\n%s\n' "$*" "$(tail -n 20 <<< "$said")" >&2
        rm -rf env
    done
    return 1
}

if ! command -v micromamba > /dev/null || ! create "$@"; then
    if ! found=$(command -v "$program"); then
        echo "Some tests need $program. Install it ($*) or micromamba, and run make again." >&2
        exit 1
    fi
    echo "The tests will use $found in place of $*." >&2
    ln -s "$found" "$program"
    exit
fi
# The packages' own scripts set JAVA_HOME and the like.
{
    echo '#!/usr/bin/env bash'
    printf 'export CONDA_PREFIX=%q\n' "$PWD/env"
    echo 'export PATH="$CONDA_PREFIX/bin:$PATH"'
    echo 'for script in "$CONDA_PREFIX"/etc/conda/activate.d/*.sh; do'
    echo '    if [ -f "$script" ]; then . "$script" > /dev/null; fi'
    echo 'done'
    printf 'exec "$CONDA_PREFIX"/bin/%q "$@"\n' "$program"
} > "$program"
chmod +x "$program"
