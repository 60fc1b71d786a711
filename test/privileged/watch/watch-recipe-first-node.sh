#!/bin/bash
# The shipped recipes in examples/watch/ leave a dead job in its allocation if its first node dies.
#
# They have "#SBATCH --no-kill", but no --requeue for kedge run, and only that flag starts the guards.
# So Slurm keeps the job RUNNING on the other nodes, with no script and no ranks, until its time
# limit, of which the recipes set none. Without --no-kill, Slurm would have requeued it.
# Right (docs/run.md: after the first node's death "the job then resumes from the newest
# checkpoint"): the job is requeued, or at least ends, so that someone can notice.
#
# This submits examples/watch/lammps.sbatch to a private Slurm, and powers off its first node. The recipe keeps its
# --no-kill and gets no --requeue, as in the copies that users have made, so a change to the recipe alone does not pass.
# CONTROL=1 powers off the second node instead.
# Needs: lammps slurm-wlm munge iproute2 util-linux openmpi-bin.
. "$(dirname "$0")/../../lib/lib.sh" slurm
mkdir "$T/job"
cp "$ROOT"/examples/watch/{lammps.sbatch,in.melt} "$T/job" || exit 2
start_slurm 4
cd "$T/job"; new_store checkpoints
sed -i 's/ --requeue//; s/^export RESTARTS=.*/export RESTARTS=./' lammps.sbatch
printf '%s\n' 'units lj' 'lattice fcc 0.8442' 'region box block 0 13 0 13 0 13' 'create_box 1 box' 'create_atoms 1 box' \
  'mass 1 1.0' 'velocity all create 3.0 1 loop geom' 'pair_style lj/cut 2.5' 'pair_coeff 1 1 1.0 1.0 2.5' >setup.lmp
J=$(sbatch --parsable --no-kill --open-mode=append -o job.out lammps.sbatch) || exit 2
for i in $(seq 480); do [ -e restart.3000 ] && break; sleep 0.25; done
[ -e restart.3000 ] || { cat job.out; echo "LAMMPS did not get going"; exit 2; }
saved() { kedge list --store checkpoints --json | grep -q '"step"'; }
await saved
victim=$([ -n "$CONTROL" ] && echo 1 || echo 0)
node_off $victim
sleep 3
scontrol update NodeName=n$victim State=DOWN Reason=off # as Slurm does by itself after SlurmdTimeout
for i in $(seq 75); do
  state=$(squeue -h -t all -j "$J" -o %T)
  [ -n "$state" ] || { echo "Slurm does not answer"; exit 2; }
  if [ -z "$CONTROL" -a "$state" != RUNNING ] || grep -q 'resumed from' job.out; then
    grep '^kedge' job.out
    echo "right: $i s after n$victim was given up, the job is $state, and has resumed $(grep -c 'resumed from' job.out) times"
    exit 0
  fi
  sleep 1
done
grep '^kedge' job.out
squeue -o '%i %T %N %l'
echo "WRONG: 75 s after Slurm gave n$victim up, the job is $state, with $(pgrep -cx lmp) ranks and $(pgrep -cf '^[^ ]*kedge run') kedge run, and is not requeued"
exit 1
