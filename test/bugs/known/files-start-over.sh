#!/bin/bash
# In one launch, a script saves its restart directory as steps 8970 and 9000 with `kedge files save`, making the directory anew each time.
# A second launch restores nothing, empties the directory, and begins at day 0. Each save is taken as the next step, and after two the month's work is deleted everywhere.
# Right (promise 12; run.md: save "refuses a directory that did not come from the newest checkpoint"): the first launch saves; the second is refused, or step 9000 is kept.
# CONTROL=1: the note beside the directory is gone too.
P=${PREFIX:?}; K=$P/bin/kedge; HERE=$(cd "$(dirname "$0")" && pwd); T=$(mktemp -d /var/tmp/case.XXXXXX); cd "$T" || exit 2
export KEDGE_SOCKET=$T/own.sock; unset KEDGE_STORE; own=()
extra() { :; }
finish() { extra; ((${#own[@]})) && kill -9 "${own[@]}"; "$K" local down --dir "$T/k"; wait; last; cd /; rm -rf "$T"; } >/dev/null 2>&1
last() { :; }
trap finish EXIT
right() { echo "RIGHT: $*"; exit 0; }
wrong() { echo "WRONG: $*"; exit 1; }
broken() { echo "COULD NOT SET UP: $*"; exit 2; }
build() { cc -O2 -o "${1%.c}" "$HERE/$1" -I"$P/include" -L"$P/lib" -lkedge -Wl,-rpath,"$P/lib" || broken "cannot build $1"; }
await() { for _ in $(seq $((${2:-40} * 20))); do eval "$1" && return; sleep 0.05; done; return 1; }
here() { local verb=$1; shift; "$K" local "$verb" --dir "$T/k" "$@" >>local.log 2>&1 || broken "kedge local $verb: $(tail -1 local.log)"; }
op() { timeout 60 "$K" local exec --dir "$T/k" -- "$K" "$@"; }
here up --nodes 3 --racks 3
export K
launch() { timeout -k 10 60 "$K" run --dir "$T/k" --ranks 1 --max-failures 1 -- sh -c "$1"; }
mkdir job
launch '"$K" files restore job/d; for day in 8970 9000; do rm -rf job/d; mkdir job/d; echo "day $day" > job/d/restart.$day; "$K" files save --step $day --durable job/d || exit; done' ||
  wrong "a launch that makes its directory anew for each save was refused"
[ -n "$CONTROL" ] && rm job/.d.kedge
launch 'rm -rf job/d; mkdir job/d; for day in 0 30 60; do rm -f job/d/*; echo "day $day" > job/d/restart.$day; "$K" files save --durable job/d || exit; done' >log 2>&1; rc=$?; cut -c1-250 log
[ $rc = 0 ] || { [ $rc = 70 ] && ! grep -q '^panic' log && grep -qi 'refus\|restore' log; } || wrong "the second launch was neither saved nor refused; exit $rc"
sleep 2; kept=$(op list | awk '$1 ~ /^[0-9]+$/ { print $2 }' | xargs)
[[ " $kept " = *" 9000 "* ]] && right "step 9000 is kept (steps: $kept)"
launch '"$K" files restore back' >/dev/null 2>&1
wrong "a launch that restored nothing pushed out step 9000; the steps kept are $kept, and a restore gives '$(cat back/*)'"
