#!/bin/bash
# A watched script runs `srun -n 6 -m block:block` on 4 working nodes of 2 tasks. Its ranks keep restart files and a log on the nodes' own disks. A node dies.
# Wrong: since 11234c9b the nodes first have 2,2,1,1 ranks (part.split sorts the counts for Slurm). After the spare the distribution is left out
# "so that each rank stays with its files", and they have 2,1,2,1 (spread). Rank 3 leaves its files, finds none, and begins again.
# Right (run.md "They then stay where they are"): every rank goes on. With CONTROL=1 the srun has no distribution.
. "$(dirname "$0")/../../lib/lib.sh" slurm
five_nodes
cat >model <<'M'
#!/bin/bash -e
step=$KEDGE_RESTORED_STEP; me=$SLURM_PROCID; sum=0; mkdir -p local/run
[ ! -e local/run/restart.$step.$me ] || read -r sum <local/run/restart.$step.$me
echo "launch $KEDGE_LAUNCH: rank $me on $SLURMD_NODENAME"
while [ $step -lt 8 ]; do
  step=$((step + 1)); sleep 0.5
  [ $SLURM_LOCALID != 0 ] || echo $step >>local/run/log; sleep 0.4; printf '%9d\n' $((sum += step)) >local/run/restart.$step.$me
  while [ $step = 5 ] && [ $KEDGE_LAUNCH = 1 ]; do sleep 1; done
done
echo "rank $me has the sum $sum"
M
chmod +x model
option="-m block:block"; [ -z "$CONTROL" ] || option=
echo "kedge launch -- srun -n 6 $option ./model" >job.sh
sbatch -Q -o job.out --nodes=5 --ntasks-per-node=2 --exclusive --no-kill --wrap \
  "kedge run --store store --spares 1 --watch 'local/run/restart.{step}.*' --start-from none --check 60 --output local/run/log={step} -- sh job.sh; echo \$? >status" || no_setup "no job"
saved() { kedge list --store store --json 2>/dev/null | grep -Eq '"step": ?"?[23]\b'; }
within 120 saved || no_setup "$(cat job.out)"
node_off 2
within 120 grep -q "launch 2" job.out && scontrol update nodename=n2 state=down reason=dead # spares the wait for n2
within 150 test -s status || no_setup "$(cat job.out)"
grep -E '^(kedge|launch|rank)' job.out
[ "$(cat status)" = 0 ] && [ "$(grep -c 'the sum 36' job.out)" = 6 ] && right "every rank went on"
wrong "status $(cat status), and $(grep -c 'the sum 36' job.out) of 6 ranks have the right sum"
