#!/bin/bash
# A diskless job's first node freezes, Slurm gives it up, and the job is requeued. On its new nodes it saves step 3, which its slow store lacks.
# Then the old node wakes, and its `kedge run` kills its sruns.
# Wrong: the child of a killed srun cancels the new allocation's step of the same number, which has every agent. The job goes back to step 1.
# Right (promises 1 and 9): step 3 is still kept. CONTROL=1 leaves the node frozen.
# Takes about 2 minutes, most of it for the requeue.
# Needs: slurm-wlm munge iproute2 util-linux procps gcc strace.
. "$(dirname "$0")/../../lib/lib.sh" slurm
stepper_job
build_rank
start_slurm 5
export SLURM_MPI_TYPE=none
cat >job.sbatch <<'M'
#!/bin/bash
rate=100MB/s words='1 durable touchfirst awaitnever'
[ -z "$SLURM_RESTART_COUNT" ] || rate=1KB/s words='3 touchsecond awaitnever'
exec kedge run --spares 1 --requeue --node-wait 1m --agent "--diskless --restore-wait 2s --drain-rate $rate" -- \
  srun sh -c "[ ! -e second ] || exec $T/rank touchthird awaitnever; exec $T/rank $words"
M
submit --nodes=4 job.sbatch
await test -e first
job_said 'agents on n0,' || no_setup "$(show_job)"
old=$(pgrep -of '^kedge run ') || no_setup "no launcher" # only this script's processes are in sight
mapfile -t others < <(pgrep --ns "$old" --nslist pid | grep -vx "$old")
ip link set n0 down
kill -STOP "$old" "${others[@]}"
scontrol update nodename=n0 state=down reason='Not responding' || no_setup "scontrol"
await test -e second
if ! control; then
  echo '--- n0 wakes' >>job.out
  ip link set n0 up
  # This stands for a busy node, on which the old launcher loses its processor between two kills.
  strace -f -o trace -p "$old" -e trace=pidfd_send_signal,kill -e inject=pidfd_send_signal,kill:delay_exit=50ms 2>/dev/null &
  await is_traced "$old"
  kill -CONT "${others[@]}" "$old"
fi
within 30 test -e third
show_job; op list
[[ $(steps saved) == *3 ]] && right "step 3 is still kept"
wrong "step 3 was saved, and is gone: the job is $(job_state), with the steps $(steps durable)"
