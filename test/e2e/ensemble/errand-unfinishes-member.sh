#!/bin/bash
# A member of an ensemble has finished. The operator checks it with `kedge run --ensemble ... -- kedge verify`, which changes nothing in its store.
# Wrong: that wipes the word that it has finished, so the ensemble's script runs it again. This model runs for three more steps, as many do.
# Right (X7; ensemble.md): it is skipped. With CONTROL=1 the check is the plain `kedge verify`.
. "$(dirname "$0")/../../lib/lib.sh" members
imitate_hosts
new_members 9 one
build_rank
S=$T/one/checkpoints
member() { env -C one kedge run --ensemble "$T/place" --hosts 'a[1-2],b[1-2]' --shell ssh --ranks 2 --store checkpoints --agent "--topology $T/racks.txt" -- "$@" >>one/log 2>&1; }
member "$T/rank" +1 +2 +3 || fails "the member did not finish"
if control; then op verify; else member kedge verify; fi || no_setup "$(cat one/log)"
member "$T/rank" +1 +2 +3; cat one/log
said one 'NOTHING WAS RUN' || wrong "the finished member ran again, from step 3 to step $(steps durable | awk '{print $NF}')"
right "it is skipped"
