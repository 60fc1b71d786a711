#!/bin/bash
# The next allocation is held up just as keepers give it the job, so they take that back. Its agents are then donors, and are let go.
# Right (docs/reference/keeper-job.md): its `kedge run` starts them again, gets the job, and needs no person.
. "$(dirname "$0")/../../lib/lib.sh" keeper-job
run_flags+=(--agent "--drain-rate=10B/s --restore-wait 2s")
large a
save_up_to a 2
keepers k --take-over
ends a 75

# A frozen `kedge run` hands nothing over, and enters no job.
kill -STOP "$k"
large b
says b 'to hand the job over'
offered() { "$K" events --store "$S" | grep -q 'is ready to take the job over, with 4'; }
within 100 offered || no_setup "$(logs)"
kill -STOP "$b"
kill -CONT "$k"
within 60 said k 'the hand-over has failed' || echo "the offer has lapsed first"
kill -CONT "$b"
answered() { said b 'from step 3' || is_over "$b"; }
within 100 answered && said b 'from step 3' || wrong "$(logs)"
ends k 0
right "the job went on in the same allocation"
