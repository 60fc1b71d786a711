#!/bin/bash
# A chain's store stops taking writes, so the user halts the job. `kedge halt` succeeds. Later the store is mended.
# Wrong: the end of the chain cannot be written, so its successors are not even cancelled. One of them runs the halted job on.
# Right (queue.md: a halt "ends the chain, and cancels the queued jobs that Kedge knows of"). With CONTROL=1 the store works.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
mkdir scratch; mount -t tmpfs -o size=256m scratch scratch || no_setup "no tmpfs"
RACK=1 start_slurm 2
stepper_job; S=$T/scratch/store; new_store
export KEDGE_STORE=$S SLURM_MPI_TYPE=none
printf '#!/bin/sh\nexec kedge run --chain --successors 2 --node-wait 20s -- srun ./stepper 2 9\n' >job.sh
submit --nodes=2 --exclusive job.sh
await eval '[ "$(grep -c "submitted Slurm job" job.out)" = 2 ]'
await holds list "j[-1]['step'] == 2 and j[-1]['state'] == 'durable'"
scontrol hold 2,3
control || await mount -o remount,ro "$T/scratch"
op halt >halt.out 2>&1 || right "the halt is refused: $(cat halt.out)"
within 300 job_ended || no_setup "it has not ended: $(show_job)"
mount -o remount,rw "$T/scratch"
scontrol release 2,3 2>/dev/null
launched_again() { [ "$(grep -c ' launch 1:' job.out)" -gt 1 ]; }
within 200 eval 'launched_again || [ -z "$(squeue -h -o %i)" ]'
cat halt.out; show_job; squeue
! launched_again || wrong "the halted job runs on in a successor"
right "the halt has ended the chain"
