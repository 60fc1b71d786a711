#!/bin/bash
# Slurm sends SIGUSR1 to the job's steps and not to its script, as `#SBATCH --signal=USR1@600` does.
# The program leaves for it, as many do: it closes Kedge and exits with 0, at step 3 of 9.
#
# Right (run.md: status 0 means "The job finished"; "After a signal the status is never 0"): status 75.
# CONTROL=1 sends no signal, and lets the program finish.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
# shellcheck source=/dev/null
. "$(dirname "$0")/slurm-job.sh.inc"
sed -e 's|^int main.*|#include <signal.h>\nstatic volatile sig_atomic_t warned;\nstatic void on(int s) { warned = s; }\n& signal(SIGUSR1, on);|' \
  -e 's|step == hold &&|& !warned \&\&|' -e 's/if (advice & KEDGE_STOP_NOW)/if (warned || advice \& KEDGE_STOP_NOW)/' "$HERE/slurm-stepper.c" >polite.c
cc -o polite polite.c -I"$PREFIX/include" -L"$PREFIX/lib" -lkedge -Wl,-rpath,"$PREFIX/lib" || exit 2
start_slurm "$D" 4 || { echo "Slurm did not start"; exit 2; }
submit --nodes=4 --wrap 'kedge run --spares 1 -- srun ./polite 3 9; echo "status $?"'
within 60 said 'saved step 3' || { show; exit 2; }
if [ -n "$CONTROL" ]; then touch go; want=0; else scancel --signal=USR1 "$J" || exit 2; want=75; fi
within 90 said '^status' || { show; exit 2; }
show
said "^status $want$" || { echo "WRONG: $(grep '^status' job.out), after it $(grep '^saved step' job.out | tail -n 1) of 9"; exit 1; }
echo "right: status $want"
