#!/bin/bash
# A job with --diskless agents is preempted with less time left than the GraceTime, so Slurm does not move its end.
# The program leaves on SIGTERM, as many do: it closes Kedge and exits with 0, at step 3 of 9.
#
# Right (run.md: status 0 means "The job finished"; "After a signal the status is never 0"): any other status, or step 9.
# CONTROL=1 gives the agents disks. HOW=signal sends the SIGTERM as `#SBATCH --signal=TERM@60` does.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
# shellcheck source=/dev/null
. "$(dirname "$0")/slurm-job.sh.inc"
sed -e 's|^int main.*|#include <signal.h>\nstatic volatile sig_atomic_t term;\nstatic void on(int s) { term = s; }\n& signal(SIGTERM, on);|' \
  -e 's|step == hold &&|& !term \&\&|' -e 's/if (advice & KEDGE_STOP_NOW)/if (term || advice \& KEDGE_STOP_NOW)/' "$HERE/slurm-stepper.c" >polite.c
cc -o polite polite.c -I"$PREFIX/include" -L"$PREFIX/lib" -lkedge -Wl,-rpath,"$PREFIX/lib" || exit 2
start_slurm "$D" 4 "${GRACE:-1800}" || { echo "Slurm did not start"; exit 2; }
[ -n "$CONTROL" ] || export KEDGE_AGENT_DISKLESS=true
submit --nodes=4 --time=30 --wrap 'kedge run --spares 1 --requeue -- srun ./polite 3 9; echo "status $?"'
within 60 said 'saved step 3' || { show; exit 2; }
if [ "$HOW" = signal ]; then
  scancel --signal=TERM "$J" || exit 2
else
  sbatch -Q --partition=urgent -o /dev/null --nodes=4 --exclusive --wrap 'sleep 100' || exit 2
fi
within 90 said '^status|requeueing|launch 2' || { show; exit 2; }
touch go
within 90 said '^status|requeueing' || { show; exit 2; }
show
said '^status 0' && ! said 'saved step 9' && { echo "WRONG: status 0 and no requeue, at step 3 of 9"; exit 1; }
echo "right: the job was not called finished early"
