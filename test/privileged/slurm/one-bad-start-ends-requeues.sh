#!/bin/bash
# A job with --requeue has saved in its first allocation. In the second, which is just as long, the model's start hangs once, as MPI_Init can.
# Wrong: at the warning of the time limit the job is not requeued, since it "needs a longer allocation". The campaign waits for a person. No page has that rule.
# Right (slurm.md: it is queued again "when it runs out of time or nodes, unless you have halted it"): it finishes. With CONTROL=1 no start hangs.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
# Takes about 30 s.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 2
printf '#!/bin/sh\n[ "$SLURM_RESTART_COUNT" != "$(cat hang 2>/dev/null || echo none)" ] || exec sleep 1000\nexec ./stepper 2 5\n' >model; chmod +x model
SLURM_MPI_TYPE=none submit --nodes=2 --wrap 'exec kedge run --requeue --stop-wait 5s -- srun ./model'
await job_said 'saved step 2'
control || echo 1 >hang
scancel --batch --signal=USR1 "$J"
await job_said 'requeueing the Slurm job'
touch go
control || { await eval '[ "$(grep -c " launch 1:" job.out)" = 2 ]'; scancel --batch --signal=USR1 "$J"; }
is_settled() { job_said 'the job finished' || [ "$(squeue -h && echo answered)" = answered ]; }
within 200 is_settled
show_job
job_said 'the job finished' || wrong "the job has left the queue: $(grep 'kedge run' job.out | tail -n 1 | cut -c25-200)"
right "the job went on, and finished"
