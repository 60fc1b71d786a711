#!/bin/bash
# A watched job's script copies its input in, and the model crashes. That is in a directory that a colleague's job has used too. That has left a readable kedge-aside directory with a set of the same name.
# Wrong: the job looks for its input there, and not in its own. It starts cold or from the colleague's set, and ends with 0.
# Right: the job is refused, since the set that it names is not there before its launch, and the colleague's stays where it is.
# Once its own is brought, it has the result of an unbroken run. CONTROL=1 leaves the colleague's directory out.
. "$(dirname "$0")/../../lib/lib.sh" run
mkdir ../spin-up; echo 5000 >../spin-up/r.10
cat >../model.sh <<'M'
[ ! -e ../spin-up/r.10 ] || { cp ../spin-up/r.10 . && rm ../spin-up/r.10; }
step=$(ls | sed -n 's/^r\.//p' | sort -n | tail -n 1) state=1000
[ -z "$step" ] || state=$(cat r.$step)
[ "$KEDGE_LAUNCH" != 1 ]
for step in 20 30; do echo $((state += 10)) >r.$step; md5sum r.$step; done
M
theirs=kedge-aside-29990101-000000.000000
control || { mkdir $theirs && echo 7000 >$theirs/r.10 && chown -R 61002 $theirs; } || no_setup "no colleague"
job() { run --watch 'r.{step}' --start-from 10 -- bash -e ../model.sh; status=$?; }
job
[ $status = 70 ] && [ ! -e r.10 ] && { control || [ -e $theirs/r.10 ]; } || wrong "status $status with no input, and the files are $(find . -name 'r.*')"
mv ../spin-up/r.10 .
job
[ $status != 124 ] || no_setup "timed out"
[ "$status $(cat r.30)" = "0 5020" ] && right "the result is that of an unbroken run"
wrong "status $status, and the result is $(cat r.30), not 5020"
