#!/bin/bash
# A watched job's script copies its starting set in, once, and then runs the model, which has an output, and takes each new set's checksum. The model crashes before its first set.
# Wrong: the next launch moves the input aside as the job's own unsaved work. The model starts cold, and the job ends with 0 and a wrong result.
# Right (promise 14): the result of an unbroken run, or a refusal with nothing saved. CONTROL=1 leaves out the crash.
. "$(dirname "$0")/../../lib/lib.sh" run
mkdir ../spin-up; echo 5000 >../spin-up/r.100
cat >../model.sh <<'M'
[ ! -e ../spin-up/r.100 ] || { cp ../spin-up/r.100 . && rm ../spin-up/r.100; }
from=$(ls | sed -n 's/^r\.//p' | sort -n | tail -n 1) state=1000
[ -z "$from" ] || state=$(cat r.$from)
[ "$KEDGE_LAUNCH$CONTROL" != 1 ]
for step in $((from + 10)) $((from + 20)); do echo "$step $((state += 10))" >>log; echo $state >r.$step; md5sum r.$step; done
M
run --watch 'r.{step}' --start-from none --check 5 --output 'log={step} ' -- bash -e ../model.sh; status=$?
[ $status != 124 ] || no_setup "timed out"
[ $status = 0 ] && [ "$(tail -n 1 log)" = "120 5020" ] && right "the result is that of an unbroken run"
[ $status != 0 ] && [ -z "$(steps durable)" ] && right "refused, with nothing saved"
wrong "status $status, and the last row is $(tail -n 1 log), not 120 5020"
