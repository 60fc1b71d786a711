#!/bin/bash
# --output names a file that mpirun, cat, tee or a loop fills with what the rank prints.
# Wrong: the job saves, though rows may still be on their way. Right: it is refused first. With CONTROL=1 the rank has the file as its standard output, and saves.
# Needs: openmpi-bin
. "$(dirname "$0")/../../lib/lib.sh" run
build hasty-printer.c
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_orte_tmpdir_base=$T
job() { run --ranks 1 --max-failures 1 --output history -- bash -o pipefail -c "$1" >../log 2>&1 </dev/null; }
if control; then
  job "mpirun -n 1 sh -c 'exec ../model 3 >>history'" && [ "$(xargs <history)" = "1 2 3" ] && right "each step is there once"
  wrong "$(cat ../log)"
fi
for script in 'mpirun -n 1 ../model 3 >history' '{ ../model 3 | cat; } >>history' '{ ../model 3 | cat >&5; } 5>>history' \
  '../model 3 | while read -r row; do echo $row >>history; done' '{ ../model 3 | cat; } >>history 2>&1 || ! cat history' \
  '{ until [ -e history ]; do sleep 0.01; done; ../model 3; } | tee history'; do
  ! job "$script" && [ ! "$(steps durable)" ] && grep -q 'write the file itself' ../log || wrong "$script was not refused: $(cat ../log)"
done
right "refused"
