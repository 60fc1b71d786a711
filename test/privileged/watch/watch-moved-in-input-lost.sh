#!/bin/bash
# A watched job's script moves a spin-up's set of step 1000 in. The model opens that to read and write, as Fortran does, and crashes once before its first set.
# Wrong: the next launch moves the input aside. The model starts from step 0, and the job ends with 0 and a wrong result.
# Right: the result of an unbroken run. CONTROL=1 leaves out the crash.
. "$(dirname "$0")/../../lib/lib.sh" run
mkdir -p ../spin-up/r.1000; echo 5000 >../spin-up/r.1000/state; touch -d yesterday ../spin-up/r.1000/state
cat >../model.sh <<'M'
[ ! -e ../spin-up/r.1000 ] || mv ../spin-up/r.1000 .
step=$(ls | sed -n 's/^r\.//p' | sort -n | tail -n 1) state=1000
[ -z "$step" ] || state=$(cat <>r.$step/state)
[ "$KEDGE_LAUNCH$CONTROL" != 1 ]
for step in $((step + 10)) $((step + 20)); do mkdir r.$step; echo $((state += 10)) >r.$step/state; done
M
run --watch 'r.{step}' -- bash -e ../model.sh; status=$?
[ $status != 124 ] || no_setup "timed out"
[ "$status $(cat r.1020/state)" = "0 5020" ] && right "the result is that of an unbroken run"
wrong "status $status, with the sets $(echo r.*)"
