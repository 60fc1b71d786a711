#!/bin/bash
# An allocation gets a job and launches it. Its `kedge run` freezes while its agents go on, and its model dies before it has resumed.
# Wrong: the old allocation waits, and nobody runs the job. Right: it takes the job back, as it does after 38 s if the agents freeze too.
# With CONTROL=1 the launcher does not freeze. Takes about 50 s.
. "$(dirname "$0")/../../lib/lib.sh" run
unset KEDGE_SOCKET
run_limit=280 run_flags=(--store "$S" --shell "$K local shell --dir $T/hosts" --ranks 1 --take-over)
build hand-over-rows.c job/model
run --hosts a1,a2 -- ./model >a.log 2>&1 &
within 150 test -s rows || no_setup "$(cat a.log)"
# shellcheck disable=SC2016
"$K" run "${run_flags[@]}" --hosts b1,b2 -- sh -c 'echo $$ >pid; exec ./model held' >b.log 2>&1 & heir=$!
within 150 test -e held || no_setup "$(cat ./*.log)"
failures() { grep -c 'the hand-over has failed' a.log; }
earlier=$(failures)
[ -n "${CONTROL:-}" ] || kill -STOP $heir
kill -KILL "$(cat pid)"
is_relaunched() { [ "$(failures)" != "$earlier" ] || { [ -n "${CONTROL:-}" ] && grep -q 'launch 2' b.log; }; }
within 150 is_relaunched; stuck=$?
kill -CONT $heir
((stuck == 0)) || wrong "nobody runs the job: $(tail -n 1 a.log)"
right "the job goes on"
