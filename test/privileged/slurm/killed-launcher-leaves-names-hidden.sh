#!/bin/bash
# A watched job in Slurm loses a node, so its output's name is a link that only its nodes can follow. `kedge run` is then killed, which ends the allocation.
# Wrong: srun kills the watchers, and on the login node the name leads nowhere until the job is run again.
# Right (promise 14): the name is the file again, with every row. With CONTROL=1 the job is cancelled instead.
. "$(dirname "$0")/../../lib/lib.sh" slurm
start_slurm 3; new_store
export KEDGE_AGENT_MEMORY=64MiB SLURM_MPI_TYPE=none
cat >model <<'M'
[ $SLURM_PROCID != 0 ] || for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 7); do
  echo "$step row" >>log; [ $((step % 2)) != 0 ] || echo $step >restart.$step
done
sleep 1000
M
submit --nodes=3 --wrap "exec kedge run --store store --spares 1 --watch 'restart.{step}' --start-from none --check 'test -s \"\$1\"' --output 'log={step} ' -- srun sh -e model"
await holds list "j"
node_off 1
await job_said 'keeps the outputs'
await grep -q "^7 row" kedge-live-*/log
[ ! -e log ] || no_setup "the name leads somewhere on the login node"
if control; then scancel "$J"; else kill -KILL "$(pgrep -of '^kedge run')"; fi
within 60 test -f log || wrong "the name has not come back: $(show_job)"
[ ! -L log ] && [ "$(cut -d' ' -f1 log | xargs)" = "1 2 3 4 5 6 7" ] && right "the name is back, with every row"
wrong "the output has $(xargs <log)"
