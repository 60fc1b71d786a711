#!/bin/bash
# A rank writes its file of --output, and so does mpirun, with what the rank prints. The rank cannot see mpirun, as if it were on another machine.
# Wrong: the job saves, though mpirun's rows may still be on their way. Right: it is refused first. With CONTROL=1 the rank can see mpirun.
# Needs: openmpi-bin
. "$(dirname "$0")/../../lib/lib.sh" run
build two-ways.c
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_orte_tmpdir_base=$T
rank="unshare --pid --kill-child --mount-proc ../model 60"; control && rank="../model 0"
! run --launcher --max-failures 1 --output own -- sh -c "mpirun -n 1 $rank >>own" >../log 2>&1 </dev/null &&
  [ ! "$(steps durable)" ] && grep -q 'a file of its own' ../log || wrong "it was not refused: $(cat ../log)"
right "refused"
