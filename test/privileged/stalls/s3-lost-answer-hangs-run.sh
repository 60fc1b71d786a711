#!/bin/bash
# A job is resumed on one machine, with --deadline 30s. The bucket's gateway never answers one request, the first read of a log entry. It answers every other at once.
# Wrong: `kedge run` prints nothing, and waits for that answer without end, past its deadline and past --node-wait.
# Right: it asks again, or ends by its deadline.
# CONTROL=1: every request is answered.
. "$(dirname "$0")/../../lib/lib.sh"
need ruled
build_rank; export KEDGE_SOCKET=$T/sock
flags=(--store "$S" --agent "--dir $T/disk")
timeout 100 "$K" run "${flags[@]}" -- ./rank 1 >first 2>&1 || no_setup "$(cat first)"
control || rules 'mute 1 ^GET .*/log/0'
"$K" run "${flags[@]}" --deadline 30s --node-wait 20s -- ./rank 2 >log 2>&1 & run=$!
within 90 test ! -e /proc/$run && { wait $run; right "status $?"; }
kill -TERM $run; within 10 test ! -e /proc/$run && after="ends it" || after="does not end it"
wrong "it still waits a minute after its deadline, and SIGTERM $after. It has said: '$(cat log)'"
