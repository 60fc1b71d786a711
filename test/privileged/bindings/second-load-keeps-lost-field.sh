#!/bin/bash
# A Fortran model gains a tracer at step 2, and guards it with kedge_has. Step 2 turns out to be lost, so the model loads again, and gets step 1.
# Wrong: the failed load has filled the tracer, and the second leaves it so, with KEDGE_OK. The run goes on from a mixture of two checkpoints.
# Right (promises 3 and 4): the tracer has its initial value, or the second load is refused. With CONTROL=1 every checkpoint has the tracer.
. "$(dirname "$0")/../../lib/lib.sh" local
. "$HERE/second-load.sh"
features=(tracer guard); control && features=(tracer)
lose_step_two "${features[@]}"
ranks 2 ./model 0 "${features[@]}" >log 2>&1
cat log
grep -q 'got -6' log || no_setup "no load found step 2 lost"
grep -q 'resumed step 1 with tracer 1' log && wrong "the run resumed from step 1, with the tracer of step 2"
grep -qE 'resumed step 1 with tracer 0|ERROR STOP' log && right "nothing of step 2 was left, or the load was refused"
no_setup "the second run"
