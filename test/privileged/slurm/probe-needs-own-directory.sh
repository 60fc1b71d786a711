#!/bin/bash
# A script begins each launch with a fresh run directory, in which `kedge run` itself was started. Its model crashes once.
# Wrong: Kedge's probe fails, as srun has no working directory. Kedge blames Slurm, does not relaunch, and stops after --node-wait.
# With --requeue, a model that always crashes is thus requeued for ever, though it saves nothing.
# Right, as before the probe: the job is relaunched, and finishes. CONTROL=1 empties the directory and keeps it.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
start_slurm 3
cat >script <<'M'
set -e
cd "$SLURM_SUBMIT_DIR"
if [ -n "$CONTROL" ]; then rm -rf run/*; else rm -rf run; mkdir run; fi
cd run
kedge launch -- srun ../stepper -1 $((2 * KEDGE_LAUNCH))
[ "$KEDGE_LAUNCH" -gt 1 ]
M
mkdir run
submit --nodes=3 --wrap 'cd run; kedge run --node-wait 5s -- bash "$SLURM_SUBMIT_DIR/script"; echo "status $?"'
within 120 job_said '^status' || no_setup "$(show_job)"
show_job
job_said '^status 0' || wrong "$(grep '^status' job.out) after one crash"
echo "right: the job was relaunched, and finished"
