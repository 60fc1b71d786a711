#!/bin/bash
# A watched script prepares its nodes with srun, and starts its ranks with mpirun. They keep restart files and a log on their own disks.
# In its second segment a node dies during the preparation. The script is the same throughout.
# Wrong: the preparing srun is taken for the model's, so mpirun gets hosts that are out of order, and ranks go on from other ranks' restart files.
# Right: no rank gets another's file. The run may give up instead. CONTROL=1 loses no node.
. "$(dirname "$0")/../../lib/lib.sh" slurm
five_nodes
cat >model <<'M'
#!/bin/bash -e
step=$KEDGE_RESTORED_STEP; rank=$OMPI_COMM_WORLD_RANK
[ $step = 0 ] || [ "$(cat local/run/restart.$step)" = $rank ] || touch swapped
while [ $step -lt $END ]; do
  step=$((step + 1)); sleep 0.5
  echo $step >>local/run/log; sleep 0.1; echo $rank >local/run/restart.$step
done
M
chmod +x model
cat >segment <<'M'
set -e
kedge launch -- srun sh -c 'mkdir -p local/run; while [ $END = 6 ] && [ $KEDGE_LAUNCH = 1 ] && [ ! -e go ]; do touch preparing; sleep 0.2; done'
kedge launch -- mpirun --allow-run-as-root --bind-to none -n 4 --map-by node ./model
M
k="kedge run --store store --spares 1 --agent=--restore-wait=2s --watch local/run/restart.{step} --start-from none --check 8 --output local/run/log={step} -- sh segment"
submit_on_five "END=3 $k && END=6 $k"
within 120 test -e preparing || no_setup "$(cat job.out)"
if [ -z "$CONTROL" ]; then
  node_off 1; within 120 grep -q "lost n1" job.out; scontrol update nodename=n1 state=down reason=dead
else touch go; fi
within 150 test -s status || no_setup "$(cat job.out)"
cat job.out
[ ! -e swapped ] || wrong "status $(cat status), and a rank went on from another's restart file"
[ -z "$CONTROL" ] || [ "$(cat status)" = 0 ] || wrong "status $(cat status)"
right "status $(cat status), and no rank got another's file"
