#!/bin/bash
# An allocation gets a job and launches it. Its `kedge run` freezes while its agents go on, and its model dies before it has resumed.
# From then on, the store takes a second for each request.
# Wrong: the old allocation never gets the job back, and nobody runs it. Right (promise 16): it relaunches the job.
# CONTROL=1: the store stays quick.
# Takes about 70 s.
. "$(dirname "$0")/../../lib/lib.sh"
need ruled
mkdir job; build "$ROOT/test/e2e/launch/hand-over-rows.c" job/model; cd job || exit
flags=(--store "$S" --shell "$K local shell --dir $T/hosts" --ranks 1 --take-over --agent "--restore-wait 15s")
"$K" run "${flags[@]}" --hosts a1,a2 -- ./model >a.log 2>&1 &
within 100 test -s rows || no_setup "$(cat a.log)"
# shellcheck disable=SC2016
"$K" run "${flags[@]}" --hosts b1,b2 -- sh -c 'echo $$ >pid; exec ./model held' >b.log 2>&1 & heir=$!
within 100 test -e held || no_setup "$(cat ./*.log)"
kill -STOP $heir; kill -KILL "$(cat pid)"
control || rules "delay ${DELAY:-1} ."
began=$SECONDS
within 110 grep -q 'the hand-over has failed' a.log; stuck=$?
cat a.log; grep -c "^delay PUT .*/log/" "$T/g.log"
((stuck == 0)) || wrong "nobody runs the job: $(tail -n 1 a.log)"
right "the job came back after $((SECONDS - began)) s"
