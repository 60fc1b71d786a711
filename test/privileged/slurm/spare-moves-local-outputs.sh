#!/bin/bash
# A watched script runs a model whose ranks keep their restart files and an appended log on their nodes' own disks. The second of four nodes dies.
# Wrong: the ranks of the later nodes each move by one node, and find another rank's log under the name of their own. The restore refuses that, for good.
# Right, as in 0.3.0: the job finishes, and every rank has each step once in one file. CONTROL=1 gives srun itself as the command.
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
cp local/run/log log.$SLURM_PROCID
M
chmod +x model
command="sh -c 'kedge launch -- srun ./model'"; [ -z "$CONTROL" ] || command="srun ./model"
submit_on_five "kedge run --store store --spares 1 --watch 'local/run/restart.{step}' --start-from none --check 8 --output local/run/log={step} -- $command"
saved() { kedge list --store store --json 2>/dev/null | grep -Eq '"step": ?"?3\b'; }
within 120 saved || no_setup "$(cat job.out)"
node_off 1
within 150 test -s status || no_setup "$(cat job.out)"
grep '^kedge' job.out
[ "$(cat status)" = 0 ] || wrong "status $(cat status)"
for rank in 0 1 2 3; do
  [ "$(cat log.$rank)" = "$(seq -f "%g of rank $rank" 8)" ] || wrong "status 0, and the log of rank $rank has: $(xargs <log.$rank)"
done
right "every rank has its whole log"
