#!/bin/bash
# A watched script that was written for 0.4.0 starts its model with a plain srun. It has no spares and its files are shared, so it is not refused.
# One rank crashes in the first launch, and the other waits for it.
# Wrong: srun no longer ends the step at a bad exit, so the job stands idle until its time limit.
# Right (run.md, "Faults"), as in 0.4.0: it is relaunched, and finishes. CONTROL=1 uses `kedge launch`.
# Needs: slurm-wlm munge iproute2 util-linux.
SECOND=1
. "$(dirname "$0")/../../lib/lib.sh" small-slurm
mkdir work; cd work || no_setup
cat >model <<'M'
#!/bin/bash -e
if [ $KEDGE_LAUNCH = 1 ]; then
  [ $SLURM_PROCID = 0 ] || { touch crashed; exit 1; }
  exec sleep 1000
fi
[ $SLURM_PROCID != 0 ] || for step in 1 2 3; do echo $step >restart.$step; done
M
chmod +x model
sbatch -Q -N 2 -o out --wrap "$run --watch 'restart.{step}' --start-from none --check 2 -- sh -c '${CONTROL:+kedge launch --} srun ./model'; echo \$? >status" || no_setup sbatch
within 120 test -e crashed || no_setup "$(cat out)"
within 120 test -s status; cat out
[ -s status ] || wrong "the job still waits for its dead rank"
[ "$(cat status)" = 0 ] || wrong "status $(cat status)"
right "the job was relaunched, and finished"
