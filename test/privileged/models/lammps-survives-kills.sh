#!/bin/bash
# LAMMPS, run by its recipe, ends with an unbroken run's trajectory after random kills. See lib/kills.sh.
# Needs: lammps slurm-wlm munge iproute2 util-linux
# Takes about 50 s
. "$(dirname "$0")/../../lib/lib.sh" slurm kills
recipe lammps in.melt
printf '%s\n' 'units lj' 'lattice fcc 0.8442' 'region box block 0 8 0 8 0 8' 'create_box 1 box' 'create_atoms 1 box' \
  'mass 1 1.0' 'velocity all create 3.0 1 loop geom' 'pair_style lj/cut 2.5' 'pair_coeff 1 1 1.0 1.0 2.5' >setup.lmp
sed -i 's/^restart 1000/restart 200/; s/^run 8000/run 100000000/; s/^dump_modify .*/& format float %.17g/' in.melt
program=lmp inputs=in.melt
end_soon() { sed -i "s/^run [0-9]*/run $(($(files_named 'restart.*' | sed 's/.*\.//' | sort -n | tail -1) + 400))/" in.melt; }
unbroken() { on_two_nodes lmp -in in.melt -var restarts . -var from 0; }
run_with_kills
same_as_unbroken traj.lammpstrj
