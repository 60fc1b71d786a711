#!/bin/bash
# Three copies of a chain's script are submitted by hand, and start together. The one that gets the job is warned of its limit, with one of the
# others left in the queue. Another is submitted with a hold, and is released only after the job has been halted.
# Wrong: two run the model at once, or displace each other, or are lost to the queue, or the last runs a job that was halted.
# Right (docs/reference/queue.md): one runs, and the others go back to the queue. One of those resumes the job, and the last leaves at once.
# Needs: slurm-wlm munge iproute2 util-linux procps libopenmpi-dev.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
build marcher.c job/marcher
RACK=1 start_slurm 6
printf '#!/bin/sh\nPLACE=$SLURM_JOB_ID.${SLURM_RESTART_COUNT:-0} exec ./marcher 1000000000 1 20 10\n' >model; chmod +x model
cat >job.sh <<'M'
#!/bin/sh
touch "began.$SLURM_JOB_ID"; until [ -e open ]; do sleep 0.05; done
exec kedge run --chain -- srun ./model
M
places() { cut -d' ' -f3 steps 2>/dev/null | uniq | xargs; }
has_run_in() { [ "$(places | wc -w)" -ge "$1" ]; }
restarts() { squeue -h -t all -j "$1" -O RestartCnt | xargs; }
for _ in 1 2 3; do submit --nodes=2 --exclusive job.sh; done
submit --nodes=2 --exclusive --hold job.sh
await test -e began.1 -a -e began.2 -a -e began.3
touch open
within 120 has_run_in 1 || wrong "none runs: $(show_job)"
first=$(places); first=${first%.*}
for id in 1 2 3; do
  [ $id = "$first" ] || { within 120 eval '[ "$(restarts $id)" -ge 1 ]' && scontrol hold $id; } || wrong "job $id has not gone back to the queue: $(show_job)"
done
[ "$(places)" = "$first.0" ] && [ "$(restarts "$first")" = 0 ] || wrong "the job has run in $(places): $(show_job)"

next=$((first % 3 + 1))
scancel --batch --signal=USR1 "$first"
within 120 eval '[ "$(restarts $first)" = 1 ]' && scontrol hold "$first" || wrong "the job was not requeued: $(show_job)"
scontrol release $next; scontrol update JobId=$next StartTime=now
within 120 has_run_in 2 || wrong "no successor has resumed the job: $(show_job)"

op halt >/dev/null || wrong "the halt is refused"
only_the_last_waits() { [ "$(squeue -h -o %i && echo answered)" = $'4\nanswered' ]; }
within 120 only_the_last_waits || wrong "after the halt: $(squeue; show_job)"
scontrol release 4; J=4
within 120 job_said 'does not go on here' && has_run_in 2 && ! has_run_in 3 || wrong "the job has run in $(places): $(show_job)"
show_job
awk '$1 != NR { exit 1 }' steps || wrong "a step was left out or done twice"
right "the job has run in $(places)"
