#!/bin/bash
# Input that a job script gives as a here-document or through a pipe (`kedge run -- mpirun lmp <<EOF`) is replaced by
# /dev/null, with no word. LAMMPS then does nothing and exits with 0, and kedge run says "the job finished", exit 0.
# A model that has defaults would run with those.
#
# Right (run.md promises only that a file is reread): the program gets its input. A warning is not enough.
# CONTROL=1 gives the same text from a file.
# Needs: lammps openmpi-bin
. "$(dirname "$0")/../../lib/lib.sh"
new_store checkpoints
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1
packages lammps
printf '%s\n' 'units lj' 'lattice fcc 0.8442' 'region box block 0 5 0 5 0 5' 'create_box 1 box' 'create_atoms 1 box' 'mass 1 1.0' \
  'velocity all create 3.0 1' 'pair_style lj/cut 2.5' 'pair_coeff 1 1 1.0 1.0 2.5' 'fix 1 all nve' 'restart 1000 restart.*' 'run 3000' >deck
run() { timeout 240 kedge run --store checkpoints --agent "--dir $T/node" --watch 'restart.{step}' --start-from none --check 'test -s "$1"' -- mpirun -n 1 lmp -screen none 2>log; }
if [ -n "$CONTROL" ]; then run <deck; else cat deck | run; fi # since bash 5.1, and in dash, a here-document is such a pipe
status=$?
cat log
[ $status = 0 ] && [ -e restart.3000 ] && { echo "right: the job ran its 3000 steps"; exit 0; }
[ $status = 0 ] || { echo "WRONG: the job was refused, failed or hung (exit $status)"; exit 1; }
echo "WRONG: exit 0 and \"the job finished\", but the program got no input and ran no step"
exit 1
