#!/bin/bash
# A watched job's script moves a spin-up's set of step 1000 in. The model opens that to read and write, as Fortran does.
# After a crash before the first save, the next launch moves that input aside as the job's own unsaved work, and the model starts cold.
# Wrong: nothing tells the user, and the job ends with 0 and a wrong result.
# Right: the job is refused unless it says what it starts from, and a rehearsal exposes a false `--start-from none`.
# With CONTROL=1 the input is brought before the run, and the rehearsal must call the job exact.
. "$(dirname "$0")/../../lib/lib.sh" late-input
mkdir -p spin-up/r.1000; echo 5000 >spin-up/r.1000/state; touch -d yesterday spin-up/r.1000/state
cat >model.sh <<'M'
[ ! -e spin-up/r.1000 ] || mv spin-up/r.1000 .
from=$(ls | sed -n 's/^r\.//p' | sort -n | tail -n 1) state=1000
[ -z "$from" ] || state=$(cat <>r.$from/state)
for step in $(seq $((from + 10)) 10 $((from / 100 * 100 + 50))); do
  state=$((state + 10)); mkdir r.$step; echo $state >r.$step/state
  sh await-last $step
done
M
control || late_input_is_exposed
! control || early_input_is_exact 1000
right "a rehearsal tells a false start from a true one"
