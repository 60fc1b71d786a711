#!/bin/bash
# A watched job writes 1.3 GB of output before its one set. A byte of it then goes bad beyond the first GiB, and the job is extended.
# Wrong: the restore does not notice, and the job ends with 0 and a row that it never wrote.
# Right (promise 15): the row is as it was saved, or the run says so or fails. CONTROL=1 damages a byte in the first GiB.
. "$(dirname "$0")/../../lib/lib.sh" run
job() { run --watch 'r.{step}' --start-from none --check 2 --output 'traj=step {step}' -- sh -c "$1" >../log 2>&1; }
job '{ echo step 1; yes "$(printf %01000d 7)" | head -n 1300000; } >traj; echo a >r.1' || no_setup "$(cat ../log)"
at=1200000000
control && at=600000000
touch -r traj ../time; flip traj $at; touch -r ../time traj
job 'echo step 2 >>traj; echo a >r.2'; status=$?; cat ../log
[ $status != 124 ] || no_setup "timed out"
[ $status != 0 ] || grep -q traj ../log && right "status $status, and the user was told"
wrong "status 0 and no word, and the output has the damaged byte"
