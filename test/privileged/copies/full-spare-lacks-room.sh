#!/bin/bash
# A diskless spare has the --memory that the job's largest node needs, and holds only the copies of small nodes. They fill it while the
# store is down. The largest node then dies, and the job is launched again with the spare.
# Wrong: the spare has kept room only for a small node's ranks, so every restore fails for as long as the store is down.
# Right (promises 4 and 7): the newest saved step is restored.
# With CONTROL=1 the job saves too little to fill the spare.
. "$(dirname "$0")/../../lib/lib.sh" agents
export TRY=60 KEDGE_REQUIRED_TIMEOUT=60
flags=(--diskless --restore-wait 3s --nodes 4 --keep 30)
for n in 0 1 2; do agent n$n r$((n / 2)) A "${flags[@]}" --memory 900MiB; done
agent spare r1 A "${flags[@]}" --memory 36MiB; up 4
ranks() { job=(); for r in 0 1 2; do KB=$((r == 2 ? 12000 : 2000)) as_rank $r 3 "$1" ./rank "${@:2}" >>"$1" 2>&1 & job+=($!); done; }
last=24; ! control || last=3
ranks first 1 durable awaitgo $(seq -f r%g 2 $last)
await said first durable; mv "$S" away; touch go
{ ended && said first "saved step $last"; } || no_setup "$(cat first)"
stop n2; ln -sf spare.sock n2.sock
ranks second; ended
[ "$(restored second)" = $last ] || wrong "step $last is saved and whole, and was not restored: $(grep '^rank 0' second)"
right "the spare had room"
