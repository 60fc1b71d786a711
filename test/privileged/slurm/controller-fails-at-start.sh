#!/bin/bash
# Slurm's controller is away as `kedge run` starts. Once it is back, the first try of each kind of command still times out, and so does the first requeue.
# Wrong: the job ends at the first of these, and is not requeued.
# Right (docs/reference/scheduler.md): it starts, has guards, and is requeued at a warning. CONTROL=1 has no faults.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
start_slurm 3
export SLURM_MPI_TYPE=none
mkdir bin
for name in srun scontrol squeue; do
  cat >bin/$name <<M
#!/bin/bash
kind=\$1; [ $name != srun ] || [[ \$1 == --job-name=kedge-* ]] || kind=model
[ -e up ] && mkdir "failed.$name.\$kind" 2>/dev/null && { echo "$name: error: Socket timed out on send/recv operation" >&2; exit 1; }
exec $(command -v $name) "\$@"
M
done
control || chmod +x bin/*
submit --nodes=3 --wrap "echo begun; until [ -e away ]; do sleep 0.1; done; PATH=$PWD/bin:\$PATH exec kedge run --requeue --max-failures 1 -- srun ./stepper 2 4"
await job_said begun
if ! control; then
  scontrol shutdown slurmctld || no_setup "scontrol"
  await test ! -e "/proc/$(cat "$T/slurmctld.pid" 2>/dev/null || echo gone)"
  touch away
  within 120 job_said 'waiting for Slurm|^kedge: ' && job_said 'waiting for Slurm' || wrong "it did not wait: $(show_job)"
  slurmctld -D >"$T/slurmctld2.log" 2>&1 &
fi
touch away up
within 120 job_said 'saved step 2|gave up|stopped|^kedge: ' && job_said 'saved step 2' || wrong "it did not start: $(show_job)"
within 120 pgrep -f '^[^ ]*kedge guard ' >/dev/null || wrong "it has no guards: $(show_job)"
kill -USR1 "$(pgrep -of '^kedge run ')" || no_setup # only this script's processes are in sight
settled() { scontrol show job "$J" 2>/dev/null | grep -qE 'Restarts=[1-9]|JobState=FAILED'; }
within 120 settled; show_job
scontrol show job "$J" | grep -qE 'Restarts=[1-9]' || wrong "the job is $(job_state)"
right "the job bore the failures of: $(echo failed.*)"
