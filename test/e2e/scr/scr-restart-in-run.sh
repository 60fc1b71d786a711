#!/bin/bash
# An SCR program goes back to its newest checkpoint within a run, as SCR has allowed since 3.1 (LLNL/scr pull request 480).
# Although steps 10, 20 and 30 are saved, SCR_Have_restart succeeds and says that there is no checkpoint. The program begins again at step 0,
# and its step 10 is accepted as the newest checkpoint, with no pin and no message, so the saved work is pushed out.
# Right (promises 4 and 12): step 30 is offered. With CONTROL=1 the program finalizes SCR and initializes it again before it asks.
. "$(dirname "$0")/../../lib/lib.sh" local
build scr-restart-in-run.c
anew=(); control && anew=(anew)
cluster up --nodes 2 --racks 2
mkdir run && cd run || exit 2
timeout -k 5 100 "$K" run --dir "$T/k" -- mpirun -n 2 ../model "${anew[@]}" >log 2>&1 </dev/null || no_setup "$(cat log)"
cat log
"$K" list --store "$T/k/store"
[ "$(grep ^going log | tail -1)" = "going on from step 30" ] && right "step 30 was offered"
wrong "after three saves, SCR_Have_restart said that there was no checkpoint, and the job started over"
