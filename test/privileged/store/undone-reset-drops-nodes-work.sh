#!/bin/bash
# The store is backed up at step 40. The job saves up to step 70 on its nodes, and the allocation ends. Someone runs `kedge reset` by mistake, which
# leaves the nodes alone as no agent runs. The operator copies the backup over the store and runs `kedge recover`, which undoes the reset.
# Wrong: the job resumes from step 40 with no question. Step 70 is whole on the nodes, but gets no pin, and is deleted as the job goes on.
# Right (promise 4): restores fail until the operator chooses, or the job resumes from step 70, or that is kept.
# With CONTROL=1 the backup replaces the store.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { agent n0 r0 "$@" --nodes 2; agent n1 r1 "$@" --nodes 2; up 2; }
start one
play first "n0 n1" 30 durable 40 durable || no_setup "$(cat first)"
stop n0 n1; cp -a "$S" backup; start two
play second "n0 n1" 50 60 70 durable || no_setup "$(cat second)"
stop n0 n1
op reset --yes || no_setup "no reset"
control && rm -r "$S"
mkdir -p "$S"; cp -a backup/. "$S"; op recover || no_setup "recover fails"
start three; op list
play third "n0 n1" +1 durable +2 durable +3 durable; cat third
[ "$(restored third)" = 40 ] || right "$(head -n 1 third)"
holds list "[c for c in j if c['step'] == 70]" && right "step 70 is kept"
wrong "the job resumed from step 40 with no question, and the nodes' step 70 is deleted"
