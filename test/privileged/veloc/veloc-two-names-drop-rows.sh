#!/bin/bash
# A VeloC program under `kedge run --output` saves two names, "ocean" and "ice", every fifth step. It is killed once, after step 17.
# Wrong: the library takes the output's mark for another name's region, and carries that of step 5 into every checkpoint.
# The job resumes at step 15, with its output cut back to step 5, and exits with 0.
# Right (promise 15): the output has each of the 20 rows once, or the job is refused before it saves. CONTROL=1 saves one name.
. "$(dirname "$0")/../../lib/lib.sh" local
build veloc-diarist.c
cluster up --nodes 2 --racks 2
mkdir job; cd job || no_setup "no directory"
: >veloc.cfg
names=(ocean)
control || names+=(ice)
DEATH_1=17 timeout -k 5 100 "$K" run --dir "$T/k" --ranks 1 --output rows -- mpirun -n 1 ../model "${names[@]}"; status=$?
for file in rows*; do echo "$file: $(xargs <"$file")"; done
[ "$status $(xargs <rows)" = "0 $(seq 20 | xargs)" ] && right "each row is there once"
[ $status != 0 ] && [ ! "$(steps durable)$(steps saved)" ] && right "refused"
wrong "status $status, and the output has: $(xargs <rows)"
