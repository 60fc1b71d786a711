#!/bin/bash
# A job crashes, and `kedge run` gives up. The agents go on running.
# Wrong: all the time from then on is booked as relaunches, so the runtime lost keeps growing.
# Right (K4; status.md: "Time queued, stopped or suspended stands apart").
# With CONTROL=1 the job finishes.
. "$(dirname "$0")/../../lib/lib.sh" pair dashboard
pair_up || no_setup "no agents"
status=1; control && status=0
"$K" run --dir "$T/k" --ranks 2 --max-failures 1 -- sh -c "$T/rank 10 durable; exit $status"
ended=$(ask status "j['runtime']['ms'] + j['runtime']['queue_ms']")
await holds status "j['runtime']['ms'] + j['runtime']['queue_ms'] > $ended + 10000"
holds status "j['runtime']['ms'] < $ended + 5000" || wrong "the job has stopped, and its runtime lost has grown to $(ask status "j['runtime']['lost_ms']") ms"
dashboard; load
grep -q 'queued or stopped</span><strong>[0-9]' page || wrong "the page shows no time as stopped"
right "stopped time stands apart"
