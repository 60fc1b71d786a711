#!/bin/bash
# Under `kedge run`, a coupled model's two components each open Kedge on their own communicator of two ranks, as "ocean" and "ice",
# on different nodes. Both get the launch's run ID, and nothing refuses the second. A checkpoint commits with the quicker one's ranks
# alone, and kedge_wait tells the other that it is durable too.
# Right (promises 2 and 3): a refusal or a skip. CONTROL=1 opens Kedge once, on all four ranks.
. "$(dirname "$0")/../../lib/lib.sh" local
how="split"; control && how=whole
cluster up --nodes 2 --racks 2
timeout -s KILL 110 "$K" run --dir "$T/k" --no-retry 3 -- mpirun -n 4 /usr/bin/python3 "$HERE/two-communicators.py" "$how" "$T/k/store" >log 2>&1
grep -e ^lost -e ^refused log
grep -q ^lost log && wrong "ranks were told that a checkpoint without their data is durable"
grep -q ^refused log && ! control && right "refused"
grep -q finished log && right "no rank was told wrongly"
no_setup "$(tail -5 log)"
