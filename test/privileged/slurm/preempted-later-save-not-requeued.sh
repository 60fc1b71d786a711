#!/bin/bash
# As preempted-first-save-not-requeued, but the job has saved before.
# Wrong: `kedge run` waits for the last drain until Slurm kills it, so the job leaves the queue. Right: it is requeued. CONTROL=1 has a store that is fast enough.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
# Takes about 60 s.
FORM=later exec bash "$(dirname "$0")/preempted-first-save-not-requeued.sh"
