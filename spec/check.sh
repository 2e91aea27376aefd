#!/usr/bin/env bash
# Model-checks the recovery rule and the bound on the time with spin, and checks that each weakened rule has a counterexample.
set -euo pipefail
spec=$(cd "$(dirname "$0")" && pwd)
command -v spin >/dev/null || { echo "spin is missing: apt-get install spin" >&2; exit 1; }
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"
status=0

# check holds|breaks MODEL SETTING...
check() {
    local expected=$1 model=$2 found=unfinished
    shift 2
    spin "${@/#/-D}" -a "$spec/$model.pml"
    cc -O2 -w -DSAFETY -DNOREDUCE -DMEMLIM=8000 -o pan pan.c
    ./pan -E -w26 >report
    if grep -q '^pan:1: assertion violated' report; then
        found=breaks
    elif grep -q 'errors: 0' report && ! grep -qE 'not completed|too small' report; then
        found=holds
    fi
    printf '%-10s %9s states  %s\n' "$found" "$(awk '/states, stored/ {print $1}' report)" "$model $*"
    [ "$found" = "$expected" ] || { echo "but it was expected that it $expected" >&2; status=1; }
}

check holds promise N=3 STARTS=4 VOUCHING MARKERS
check holds promise N=5 STARTS=3
check holds promise N=5 STARTS=2 VOUCHING MARKERS
check holds promise N=3 STARTS=4 NUMBERS
check holds log TERMS=3 STARTS=2 MARKERS
check holds log TERMS=3 STARTS=1 BACKUPS
check holds restore N=3 VOUCHING
check holds restore N=5 VOUCHING
check holds time N=3
check holds time N=5
check holds time INSTALLS

check breaks promise N=5 STARTS=3 ANY_RECOVERING_ANSWER
check breaks promise N=5 STARTS=2 NO_CRASH_VECTORS
check breaks promise N=3 STARTS=2 ENOUGH=1
check breaks promise N=3 STARTS=1 ROLLBACK_UNNOTICED
check breaks promise N=3 STARTS=2 BAD_DISKS=2
check breaks promise N=3 STARTS=2 VOUCHING VOUCH_FOR_BAD_DISKS
check breaks promise N=3 STARTS=2 MARKERS MARKER_IN_BACKUP
check breaks promise N=3 STARTS=2 MARKERS MARK_WHILE_RECOVERING
check breaks promise N=3 STARTS=3 NUMBERS KEEP_LOW_NUMBER
check breaks log TERMS=3 STARTS=2 KEEP_OWN_LOG
check breaks log TERMS=3 STARTS=2 LONGEST_LOG
check breaks log TERMS=3 STARTS=2 KEEP_OWN_TERM
check breaks log TERMS=3 STARTS=2 VOTE_AGAIN
check breaks restore NO_KEEPERS
check breaks restore NO_WAITING
check breaks restore VOUCHING OLD_MEMBERS_VOTE
check breaks restore SIGN_AT_ONCE
check breaks restore EMPTY_AT_ONCE
check breaks time N=5 ENOUGH=2
check breaks time ANY_REGIONS_KEYS
check breaks time OWN_CLOCKS
check breaks time COUNT_FROM_ARRIVAL
check breaks time TIMER_STANDS_STILL
check breaks time INSTALLS NO_QUESTION
check breaks time INSTALLS ANY_ANSWER
check breaks time INSTALLS NO_DATE
check breaks time INSTALLS UNSIGNED_DATE
exit $status
