#!/bin/bash
# The user submits a job's script twice by mistake. The second `kedge run` is rightly refused, and the first runs on.
# Wrong: --notify sends `cannot-start`, as it does for a campaign that has died.
# Right (notify.md: that event comes only if "no other allocation goes on with it"): no event. With CONTROL=1 there is no second run.
. "$(dirname "$0")/../../lib/lib.sh" keeper-job
run_flags+=(--notify "echo \$KEDGE_EVENT >>$T/events")
seq 2 >steps
large a
says a 'saved step 2'
if ! control; then
  large b
  within 100 is_over "$b" || no_setup "the second run was not refused: $(logs)"
  within 20 test -s "$T/events"
fi
save_up_to a 4
[ ! -s "$T/events" ] || wrong "the job runs and saves, but the user was sent: $(cat "$T/events")"
right "no event came"
