#!/bin/bash
# A watched script starts its ranks with a plain srun. They keep restart files and a log on their own disks. A node dies, and the job finishes on a spare.
# The script is then rewritten to use mpirun, which sorts its hosts, and a second `kedge run` in the allocation runs the next segment.
# Wrong: it takes the script for one that follows its list of hosts, so ranks go on from other ranks' restart files, and the job exits with 0.
# Right: no rank gets another's file. The run may give up instead. CONTROL=1 keeps srun.
# Takes about 80 s.
. "$(dirname "$0")/../../lib/lib.sh" slurm
five_nodes
cat >model <<'M'
#!/bin/bash -e
step=$KEDGE_RESTORED_STEP; rank=${OMPI_COMM_WORLD_RANK:-$SLURM_PROCID}; mkdir -p local/run
[ $step = 0 ] || [ "$(cat local/run/restart.$step)" = $rank ] || touch swapped
while [ $step -lt $END ]; do
  step=$((step + 1)); sleep 0.5
  echo $step >>local/run/log; sleep 0.1; echo $rank >local/run/restart.$step
  while [ $step = 5 ] && [ $END = 8 ] && [ $KEDGE_LAUNCH = 1 ]; do sleep 1; done
done
M
chmod +x model
echo 'kedge launch -- srun ./model' >segment
echo 'kedge launch -- mpirun --allow-run-as-root --bind-to none -n 4 --map-by node ./model' >next; [ -z "$CONTROL" ] || cp segment next
k="kedge run --store store --spares 1 --agent=--restore-wait=2s --watch local/run/restart.{step} --start-from none --check 8 --output local/run/log={step} -- sh segment"
submit_on_five "END=8 $k && cp next segment && touch second && END=10 $k"
saved() { kedge list --store store --json 2>/dev/null | grep -Eq '"step": ?"?3\b'; }
within 120 saved || no_setup "$(cat job.out)"
node_off 1; within 120 grep -q "lost n1" job.out; scontrol update nodename=n1 state=down reason=dead
within 150 test -s status -a -e second || no_setup "$(cat job.out)"
cat job.out
[ ! -e swapped ] || wrong "status $(cat status), and a rank went on from another's restart file"
[ -z "$CONTROL" ] || [ "$(cat status)" = 0 ] || wrong "status $(cat status)"
right "status $(cat status), and no rank got another's file"
