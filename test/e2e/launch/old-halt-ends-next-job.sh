#!/bin/bash
# A job is halted while keepers have it. The user starts it again while they still drain, and that run later gets the warning of its time limit.
# Wrong: the new run takes the keepers' halt for its own. In Slurm it is then not requeued, its chain ends, and nobody is told.
# Right (docs/reference/keeper-job.md): a halt ends only the run that it was given to. With CONTROL=1 there is no halt.
# Takes about 45 s.
. "$(dirname "$0")/../../lib/lib.sh" keeper-job
large a "${no_drain[@]}"
save_up_to a 2
keepers k --agent --drain-rate=60KB/s
says a 'keepers of .* stand by'
kill -USR1 "$a"
ends a 75
rm -r "$T"/hosts/a?
control || op halt || no_setup "no halt: $(logs)"
! is_over "$k" || no_setup "the keepers have drained too soon: $(logs)"
large b
says b 'from step'
save_up_to b 5
kill -USR1 "$b"
ends b 75
says b 'stopped, to be resumed'
! said b 'asked by .kedge halt' || wrong "the new run says that it was halted: $(tail -n 3 b.log)"
right "the old halt has not ended the new run"
