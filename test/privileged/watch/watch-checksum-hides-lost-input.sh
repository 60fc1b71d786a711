#!/bin/bash
# A watched job's script moves its starting set in from a spin-up, and then runs the model, which logs each new set's checksum. The model crashes once, before its first set.
# Wrong: the next launch moves the input aside as the job's own unsaved work. The model starts cold, and the job ends with 0 and a wrong result.
# Right: the result of an unbroken run, or a refusal with nothing saved. CONTROL=1 leaves out the crash.
. "$(dirname "$0")/../../lib/lib.sh" run
mkdir ../spin-up; echo 5000 >../spin-up/r.10
cat >../model.sh <<'M'
[ ! -e ../spin-up/r.10 ] || { cp ../spin-up/r.10 . && rm ../spin-up/r.10; }
step=$(ls | sed -n 's/^r\.//p' | sort -n | tail -n 1) state=1000
[ -z "$step" ] || state=$(cat r.$step)
[ "$KEDGE_LAUNCH$CONTROL" != 1 ]
for step in 20 30; do echo $((state += 10)) >r.$step; md5sum r.$step; sleep 0.3; done
M
run --watch 'r.{step}' -- bash -e ../model.sh; status=$?
[ $status != 124 ] || no_setup "timed out"
[ $status = 0 ] && [ "$(cat r.30)" = 5020 ] && right "the result is that of an unbroken run"
[ $status != 0 ] && [ -z "$(steps durable)" ] && right "refused, with nothing saved"
wrong "status $status, and the result is $(cat r.30), not 5020"
