#!/bin/bash
# A job's script makes the directory of its output anew before it starts the model. The model is killed once, and the job gives up. The user mends the script.
# Wrong: both copies of the saved rows lay in that directory, so the job can never go on with them.
# Right (promise 15): the next run has each step once, and leaves nothing hidden. With CONTROL=1 the script keeps the directory.
. "$(dirname "$0")/../../lib/lib.sh" run
. "$HERE/diarist.sh.inc"
export HOW=path CLEAR='rm -rf out'; control && CLEAR=true
kill_at 1.0.12
job() { run --ranks 1 --max-failures 3 -- sh -c '$CLEAR; mkdir -p out; cd out; exec "$T/model" 20'; }
job
reached 2.0.start || no_setup "no second launch"
CLEAR=true job; status=$?
[ $status = 0 ] && is_whole 20 out/rows.0 && [ "$(ls -A)" = out ] && right "each step is there once"
wrong "status $status, with $(ls -Am), and the output has: $(xargs <out/rows.0)"
