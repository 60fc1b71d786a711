#!/bin/bash
# A watched script runs a model with a plain srun. Its ranks keep restart files and a log on their own disks. A last srun, with --distribution, collects the logs. A node dies.
# Wrong: the model finishes on a spare, but Kedge refuses the last srun. The relaunch then moves the ranks away from their logs, and the job is given up.
# Right, as in 0.3.0: the job finishes. With CONTROL=1 the last srun has no --distribution.
. "$(dirname "$0")/../../lib/lib.sh" slurm
five_nodes
cat >model <<'M'
#!/bin/bash -e
step=$KEDGE_RESTORED_STEP; mkdir -p local/run
while [ $step -lt 8 ]; do
  step=$((step + 1)); sleep 0.5
  echo "$step of rank $SLURM_PROCID" >>local/run/log; sleep 0.1; echo $step >local/run/restart.$step
  while [ $step = 5 ] && [ $KEDGE_LAUNCH = 1 ]; do sleep 1; done
done
M
chmod +x model
option=--distribution=block:block; [ -z "$CONTROL" ] || option=
printf "%s\n" "kedge launch -- srun ./model || exit" "kedge launch -- srun $option sh -c 'cp local/run/log log.\$SLURMD_NODENAME'" >job.sh
submit_on_five "kedge run --store store --spares 1 --watch 'local/run/restart.{step}' --start-from none --check 8 --output local/run/log={step} -- sh job.sh"
saved() { kedge list --store store --json 2>/dev/null | grep -Eq '"step": ?"?3\b'; }
within 120 saved || no_setup "$(cat job.out)"
node_off 1
within 120 grep -q "launch 2" job.out && scontrol update nodename=n1 state=down reason=dead # spares the wait for n1
within 150 test -s status || no_setup "$(cat job.out)"
grep '^kedge' job.out
[ "$(cat status)" = 0 ] || wrong "status $(cat status)"
for rank in 0 2 3; do
  [ "$(cat log.n$rank)" = "$(seq -f "%g of rank $rank" 8)" ] || wrong "status 0, and the log of rank $rank has: $(xargs <log.n$rank)"
done
right "the ranks that lost no node have their whole logs"
