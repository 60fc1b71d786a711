#!/bin/bash
# Slurm takes two of three nodes out of a job whose agents have a long --restore-wait. The one that is left cannot serve.
# Wrong: `kedge run` waits out --node-wait for the cluster, and then once more for the same cluster to drain.
# Right (run.md, "Faults"): it waits once, and stops. CONTROL=1 has a short --restore-wait.
# Needs: slurm-wlm munge iproute2 util-linux gcc.
# Takes about 40 s.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
RACK=1 start_slurm 3
submit --nodes=3 --wrap "kedge run --node-wait 15s --agent '--restore-wait $(control && echo 5s || echo 10m)' -- srun ./stepper 2 4; echo status \$?"
within 120 job_said 'saved step 2' || no_setup "$(show_job)"
node_off 1; node_off 2
scontrol update 'nodename=n[1-2]' state=down reason='Not responding' || no_setup
within 200 job_said '^status' && job_said 'waited 15s for the cluster' || no_setup "$(show_job)"
show_job
! job_said 'drain made no progress for 15s' || wrong "it waited twice"
right "it waited once"
