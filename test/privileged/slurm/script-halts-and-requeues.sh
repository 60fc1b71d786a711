#!/bin/bash
# A batch script answers its warning in the usual way of Slurm: it stops its program (`kedge halt`), waits, and runs `scontrol requeue`. It has no --requeue.
# Wrong: its next allocation leaves at once, and the campaign ends with no event. Right (slurm.md): it goes on. With CONTROL=1 it stops `kedge run` by a signal.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
export SLURM_MPI_TYPE=none
launches() { grep -c " launch 1:" job.out; }
is_empty() { [ "$(squeue -h && echo answered)" = answered ]; }
guards() { [ "$(pgrep -cf "^[^ ]*kedge guard")" = "$1" ]; } # only this script's processes are in sight
RACK=1 start_slurm 2
cat >job.sh <<END
#!/bin/bash
kedge run --notify 'echo \$KEDGE_EVENT >>told' -- srun ./stepper 2 9 &
trap '$(control && echo 'kill -USR1 $!' || echo kedge halt); wait; scontrol requeue \$SLURM_JOB_ID' USR1
wait
END
submit --nodes=2 --exclusive job.sh
await job_said 'saved step 2'
scancel --batch --signal=USR1 "$J"
await eval '[ "$(job_state)" = PENDING ]'
sleep 3; scontrol update JobId="$J" StartTime=now
within 200 eval '[ "$(launches)" -gt 1 ] || is_empty' || no_setup "$(squeue; show_job)"
show_job
[ "$(launches)" -gt 1 ] || wrong "the job that requeued itself did not go on, and --notify has heard: '$(cat told 2>/dev/null)'"
right "it went on"
