#!/bin/bash
# A job that was requeued once submits the next job of a chain, which thus inherits SLURM_RESTART_COUNT=1. Slurm sets that variable only after
# a requeue, so the next job's first and second allocations both have the count 1. Kedge gives both the same name.
# Wrong: after a clean stop and `--requeue`, on other nodes, the agents wait for the first allocation's nodes, and the job ends without a launch.
# Right: the requeued job resumes, and finishes. CONTROL=1 submits the next job without that variable.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
start_slurm 6
cat >first.sh <<M
#!/bin/sh
[ -n "\$SLURM_RESTART_COUNT" ] || { scontrol requeue "\$SLURM_JOB_ID"; exec sleep 100; }
${CONTROL:+unset SLURM_RESTART_COUNT}
sbatch --parsable -o job.out --open-mode=append --nodes=3 --ntasks-per-node=1 --no-kill --requeue --time=12:00:00 next.sh >next.id
M
cat >next.sh <<'M'
#!/bin/sh
echo "allocation on $SLURM_JOB_NODELIST, count ${SLURM_RESTART_COUNT-none}"
exec kedge run --requeue --node-wait 10s -- srun ./stepper 3 6
M
pending() { [ "$(job_state)" = PENDING ]; }
submit --nodes=1 first.sh
within 120 test -s next.id || no_setup "$(show_job)"
J=$(cat next.id)
within 120 job_said 'saved step 3' || no_setup "$(show_job)"
scontrol update nodename="$(squeue -h -j "$J" -o %N)" state=drain reason=busy || no_setup
scancel --batch --signal=USR1 "$J" || no_setup
within 120 job_said requeueing && within 120 pending || no_setup "$(show_job)"
touch go
within 120 sh -c '[ "$(grep -c "^allocation" job.out)" = 2 ]' && within 200 job_ended || no_setup "$(show_job)"
show_job
job_said 'saved step 6' || wrong "the requeued job is $(job_state), and never resumed"
echo "right: the requeued job resumed"
