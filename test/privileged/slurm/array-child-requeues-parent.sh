#!/bin/bash
# A task of a job array prepares an ensemble member, and submits its run as an ordinary job. That job inherits SLURM_ARRAY_JOB_ID and
# SLURM_ARRAY_TASK_ID, and Kedge takes them for its own name. It asks Slurm for the other job's end, nodes and restarts.
# Wrong: at a stop, `--requeue` requeues the array's task, which prepares the member again, and the stopped job is not requeued.
# Right: the job itself is requeued, and the task runs once. CONTROL=1 submits the run from an ordinary job.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
start_slurm 4
cat >prepare.sh <<'M'
#!/bin/sh
echo prepared >>prepared
[ -e next.id ] || sbatch --parsable -o job.out --open-mode=append --nodes=3 --ntasks-per-node=1 --no-kill --requeue --time=12:00:00 \
  --wrap 'exec kedge run --requeue -- srun ./stepper 3 6' >next.id
M
array=--array=1; [ -z "$CONTROL" ] || array=--comment=plain
submit --nodes=1 "$array" prepare.sh
within 120 test -s next.id && within 120 job_ended && J=$(cat next.id) && within 120 job_said 'saved step 3' || no_setup "$(show_job)"
scancel --batch --signal=USR1 "$J" && within 120 job_ended || no_setup "$(show_job)"
show_job; squeue -t all -o '%i %j %T'
[ "$(squeue -h -t all -j "$J" -O RestartCnt | xargs)" = 1 ] && right "the job was requeued"
twice() { [ "$(wc -l <prepared)" -gt 1 ]; }
within 20 twice
wrong "the job is $(job_state), and the array's task has run $(wc -l <prepared) times"
