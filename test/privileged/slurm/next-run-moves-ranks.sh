#!/bin/bash
# A watched script starts its ranks with a plain srun. They keep restart files and a log on their own disks. A node dies, and the job finishes on a spare.
# A second `kedge run` in the same allocation then runs the next segment.
# Wrong: it has forgotten that the ranks must stay, moves those of the later nodes, and gives up on finding other ranks' logs.
# Right, as in 0.3.0: it finishes. CONTROL=1 gives srun itself as the command.
# Takes about 70 s.
. "$(dirname "$0")/../../lib/lib.sh" slurm
five_nodes
cat >model <<'M'
#!/bin/bash -e
step=$KEDGE_RESTORED_STEP; mkdir -p local/run
while [ $step -lt $END ]; do
  step=$((step + 1)); sleep 0.5
  echo "$step of rank $SLURM_PROCID" >>local/run/log; sleep 0.1; printf %2d $step >local/run/restart.$step
  while [ $step = 5 ] && [ $END = 8 ] && [ $KEDGE_LAUNCH = 1 ]; do sleep 1; done
done
cp local/run/log log.$SLURM_PROCID
M
chmod +x model
command="sh -c 'kedge launch -- srun ./model'"; [ -z "$CONTROL" ] || command="srun ./model"
k="kedge run --store store --spares 1 --agent=--restore-wait=2s --watch local/run/restart.{step} --start-from none --check 8 --output local/run/log={step} -- $command"
submit_on_five "END=8 $k && END=12 $k"
saved() { kedge list --store store --json 2>/dev/null | grep -Eq '"step": ?"?3\b'; }
within 120 saved || no_setup "$(cat job.out)"
node_off 1
within 150 test -s status || no_setup "$(cat job.out)"
grep '^kedge' job.out
[ "$(cat status)" = 0 ] || wrong "status $(cat status)"
for rank in 0 1 2 3; do
  [ "$(cat log.$rank)" = "$(seq -f "%g of rank $rank" 12)" ] || wrong "status 0, and the log of rank $rank has: $(xargs <log.$rank)"
done
right "every rank has its whole log"
