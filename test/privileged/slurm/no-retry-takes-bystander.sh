#!/bin/bash
# With `--no-retry 1`, as in examples/watch/lammps.sbatch, one rank is killed by SIGKILL (as by the OOM killer). Kedge has
# srun end the others, and one of them exits with 1 at that SIGTERM, as many programs with a handler do.
# Kedge takes that bystander's status for the failure's, calls it final, and gives the job up with 70.
#
# Right (a crash relaunches): the first task to fail died of a signal, so the job is relaunched and finishes.
# CONTROL=1 leaves out the other rank's handler for SIGTERM.
# Needs: slurm-wlm munge iproute2 util-linux.
. "$(dirname "$0")/../../lib/lib.sh" slurm
mkdir "$T/job"
start_slurm 3
cd "$T/job"
cat >rank.sh <<'E'
[ -n "$CONTROL" ] || trap 'exit 1' TERM
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 8); do
  sleep 0.5 & wait
  [ $SLURM_PROCID != 0 ] || echo $step >restart.$step
  [ "$KEDGE_LAUNCH $SLURM_PROCID $step" != "1 1 5" ] || kill -9 $$
done
E
new_store checkpoints
sbatch -Q -o job.out --nodes=3 --ntasks-per-node=1 --no-kill --wrap \
  "kedge run --store checkpoints --spares 1 --no-retry 1 --watch 'restart.{step}' --start-from none --check 2 -- srun sh rank.sh; echo status \$?" || no_setup
for i in $(seq 400); do grep -qs '^status' job.out && break; sleep 0.25; done
grep -E '^(kedge|srun: error|status)' job.out
grep -q '^status' job.out || no_setup "the job did not end"
grep -q '^status 0' job.out && right "the job was relaunched, and finished"
wrong "after one rank was killed, the job ended with $(grep '^status' job.out) and $(grep -c ' launch [0-9]*:' job.out) launch"
