#!/bin/bash
# A VeloC program with one name runs under `kedge run --output`. It is killed after step 7, and again after step 17.
# Wrong: VELOC_Restart withdraws the output, so no later checkpoint has it. The job exits with 0, and the output lacks saved rows.
# Right (promise 15): the output has each of the 20 rows once, or the job is refused before it saves. CONTROL=1 has no kill.
. "$(dirname "$0")/../../lib/lib.sh" local
build veloc-diarist.c
cluster up --nodes 2 --racks 2
mkdir job; cd job || no_setup "no directory"
: >veloc.cfg
control || export DEATH_1=7 DEATH_2=17
timeout -k 5 100 "$K" run --dir "$T/k" --ranks 1 --output rows -- mpirun -n 1 ../model ocean; status=$?
for file in rows*; do echo "$file: $(xargs <"$file")"; done
[ "$status $(xargs <rows)" = "0 $(seq 20 | xargs)" ] && right "each row is there once"
[ $status != 0 ] && [ ! "$(steps durable)$(steps saved)" ] && right "refused"
wrong "status $status, and the output has: $(xargs <rows)"
