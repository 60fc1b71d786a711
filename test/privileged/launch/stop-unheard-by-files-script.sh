#!/bin/bash
# `kedge run` has a script that calls `kedge files save` twice a second. The warning signal comes while the agent is paused for a few seconds.
# Wrong: the script is not ended after its next save, nor after 30 more. Only --stop-wait, 10 minutes, is left.
# Right: a job that ignores the advice to stop ends after three saves.
# CONTROL=1: the agent is not paused.
. "$(dirname "$0")/../../lib/lib.sh" agents
agent n0 a one; up 1
export KEDGE_STORE=$S KEDGE_SOCKET=$T/n0.sock
cat >model <<'M'
mkdir -p state; kedge files restore state >/dev/null || exit
n=0
while n=$((n + 1)); do echo $n >state/n; kedge files save --step $n state >>saves 2>>errors || exit; sleep 0.5; done
M
touch saves
"$K" run --ranks 1 -- sh model >log 2>&1 & run=$!
has_saved() { (($(wc -l <saves) >= $1)); }
within 60 has_saved 2 || no_setup "$(cat log)"
control || kill -STOP "${pid[n0]}"
kill -USR1 $run
within 60 grep -q 'got a signal' log; heard=$?
kill -CONT "${pid[n0]}"
((heard == 0)) || no_setup "$(cat log)"
before=$(wc -l <saves)
is_settled() { [ ! -e /proc/$run ] || has_saved $((before + 30)); }
within 100 is_settled
cat log
[ ! -e /proc/$run ] || wrong "the job still runs, $(($(wc -l <saves) - before)) saves after the signal"
wait $run; right "it ended with $? after $(($(wc -l <saves) - before)) more saves"
