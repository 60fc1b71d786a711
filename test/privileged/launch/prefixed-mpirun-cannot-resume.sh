#!/bin/bash
# On one machine, the job is `kedge run -- env PLACE=here mpirun -n 2 ./model`. Its first run works, and is stopped with 75.
# Wrong: the same command cannot resume it. Kedge now takes the number of ranks from the checkpoint, and starts the whole mpirun
# once for each. The copies write the same files and refuse each other, and it gives up with 70.
# Right (run.md: 75 means that the same command resumes it): the second run finishes, or the first is refused. CONTROL=1 leaves out env.
# Needs: libopenmpi-dev.
. "$(dirname "$0")/../../lib/lib.sh" run
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_rmaps_base_oversubscribe=1 OMPI_MCA_btl=self,vader OMPI_MCA_mpi_yield_when_idle=1
build marcher.c job/marcher
job=(mpirun -n 2 ./marcher 300 1 20 10)
control || job=(env PLACE=here "${job[@]}")
run -- "${job[@]}" >first 2>&1 & first=$!
await eval 'holds list j || ! kill -0 $first'
op halt; wait $first; status=$?
cat first
[[ $status != 2 && $status != 70 ]] || right "the first run was refused"
[ $status = 75 ] || no_setup "status $status"
run -- "${job[@]}" >second 2>&1; status=$?
grep -E '^(kedge|marcher)' second | cut -c1-300
[ $status = 0 ] || wrong "after status 75, the same command gives $status"
right "the same command resumed the job"
