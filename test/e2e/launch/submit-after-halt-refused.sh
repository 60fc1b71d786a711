#!/bin/bash
# The recipe for an upgrade: `kedge halt`, which returns at once, a pin, and the job's script again. The new allocation starts during the old one's last drain.
# Wrong: it is refused and ends, with the advice to run `kedge halt`. The old one then stops, so the campaign stands still, and its status is OK.
# Right (run.md: "submit the script again to go on"; recipes.md): it waits for the drain, as a leg and a successor do. With CONTROL=1 it starts after the drain.
. "$(dirname "$0")/../../lib/lib.sh" keeper-job
seq 2 >steps
large a --agent --drain-rate=40kB/s
says a 'saved step 2'
op halt || no_setup "no halt"
says a 'draining checkpoint'
op pin --step "$(ask list "j[-1]['step']")" --note 'last step of version 1' || no_setup "no pin"
! control || ends a 75
large b
has_answered() { said b 'resumed from' || is_over "$b"; }
within 200 has_answered || wrong "the new job neither resumes nor ends: $(logs)"
said b 'resumed from' || wrong "the new job has ended: $(tail -n 1 b.log)"
right "the new job has resumed"
