#!/bin/bash
# A job's script makes the directory of its output anew before it starts the model. The model is killed once, after two checkpoints.
# Wrong: the restore takes the output for moved away, and begins it at step 11. The job exits with 0, and says nothing.
# Right (promises 11 and 15): each step once, or a job that fails before it saves without those rows. With CONTROL=1 the script keeps the directory.
. "$(dirname "$0")/../../lib/lib.sh" run
. "$HERE/diarist.sh.inc"
export HOW=path CLEAR='rm -rf out'; control && CLEAR=true
kill_at 1.0.12
run --ranks 1 -- sh -c '$CLEAR; mkdir -p out; cd out; exec "$T/model" 20' >../log 2>&1; status=$?
cat ../log
reached 2.0.start || no_setup "no second launch"
[ $status = 0 ] && is_whole 20 out/rows.0 && right "each step is there once"
[[ $status != 0 && " $(steps durable) " != *" 15 "* ]] && ! control && grep -q 'rows.0" is missing' ../log && right "the job failed, and said why"
wrong "status $status, and the output has: $(xargs <out/rows.0)"
