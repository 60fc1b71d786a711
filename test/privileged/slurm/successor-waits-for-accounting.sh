#!/bin/bash
# A chain's `kedge run` is killed, the controller forgets its job, and then its successor starts. The site's slurm.conf names slurmdbd, which the
# nodes cannot reach, as when it is down, is behind a firewall, or has the default AccountingStorageHost, localhost.
# Wrong: the successor asks sacct for ever, with all of its nodes idle and nothing in its log.
# Right (docs/reference/queue.md): it resumes the job, or ends the chain and says so. CONTROL=1 has no accounting.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
MORE_CONF=MinJobAge=2 RACK=1 start_slurm 2
# A controller does not start without its database, so only the jobs' copy of the file names one.
{ cat "$SLURM_CONF"; control || echo AccountingStorageType=accounting_storage/slurmdbd; } >"$T/nodes.conf"
mkdir bin
printf '#!/bin/sh\necho >>%s/asked\nexec %s "$@"\n' "$PWD" "$(command -v sacct)" >bin/sacct; chmod +x bin/sacct
cat >job.sh <<M
#!/bin/sh
echo "job \$SLURM_JOB_ID starts"
SLURM_CONF=$T/nodes.conf exec kedge run --chain --successors 1 --node-wait 5s -- srun ./stepper 2 4
M
PATH=$PWD/bin:$PATH submit --nodes=2 --exclusive --no-requeue job.sh # or its guards would requeue it
await job_said 'saved step 2'
await job_said 'submitted Slurm job 2'
scontrol hold 2
kill -KILL "$(pgrep -of '^kedge run ')" # only this script's processes are in sight
is_forgotten() { scontrol show job "$J" 2>&1 | grep -q 'Invalid job id'; }
within 150 is_forgotten || no_setup "job $J is still listed: $(squeue -t all)"
rm -f asked; touch go
scontrol release 2
await job_said 'job 2 starts'
said_since() { sed '1,/job 2 starts/d' job.out | grep .; }
has_asked() { [ -e asked ] && [ "$(wc -l <asked)" -ge "$1" ]; }
is_settled() { said_since >/dev/null || has_asked 8; }
within 120 is_settled
show_job; SLURM_CONF=$T/nodes.conf sacct --jobs="$J"
said_since || wrong "the successor is $(J=2 job_state), has asked sacct $(wc -l <asked) times in $(squeue -h -j 2 -o %M), and has said nothing"
J=2; within 100 job_ended || wrong "the successor still holds its nodes: $(said_since)"
right "the successor has spoken, and has ended"
