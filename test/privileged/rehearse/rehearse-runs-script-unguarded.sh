#!/bin/bash
# A job's script is called mpirun.sh. It clears its result, and starts the model. The user rehearses it beside a real result.
# Wrong: Kedge takes the name for a launcher's, and runs `./mpirun.sh --version` in the real directory, with no guard. The real result is gone.
# Right: the real result is unchanged, whatever the verdict. CONTROL=1 calls the script job.sh.
. "$(dirname "$0")/../../lib/lib.sh"
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 KEDGE_SOCKET=$T/own.sock
mkdir job; cd job
build means.c job/means
script=mpirun.sh
control && script=job.sh
printf '#!/bin/sh\nrm -f result\nmpirun -n 1 ./means 80 40 mean all && cat mean.* >result\n' >$script; chmod +x $script
echo "the real result" >result
timeout -k 10 200 "$K" rehearse --launcher -- ./$script >../log 2>&1; status=$?
cat ../log
grep -qs real result || wrong "the rehearsal ended with status $status, and the real result is gone"
right "the real result is unchanged, with status $status"
