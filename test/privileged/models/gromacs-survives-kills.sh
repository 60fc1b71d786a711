#!/bin/bash
# GROMACS, run by its recipe, ends with an unbroken run's trajectory and energies after random kills. See lib/kills.sh.
# Needs: gromacs slurm-wlm munge iproute2 util-linux
# Takes about 50 s
. "$(dirname "$0")/../../lib/lib.sh" slurm kills
recipe gromacs
exact="-reprod -pin off -nstlist 20"
sed -i "s/-cpt 5/-cpt 0.01 $exact/" job.sbatch
[ "${FILES:-}" != memory ] || sed -i 's|--watch state|--watch /dev/shm/md/state|; s|-cpi state.cpt|-cpi /dev/shm/md/state.cpt -cpo /dev/shm/md/state.cpt|' job.sbatch
gmx solvate -cs spc216.gro -box 3 3 3 -o conf.gro >../made 2>&1 || no_setup "GROMACS made no box"
printf '#include "oplsaa.ff/%s.itp"\n' forcefield spce >topol.top
printf '[system]\nwater\n[molecules]\nSOL %d\n' "$(grep -c OW conf.gro)" >>topol.top
end_at() {
  printf '%s\n' dt=0.001 rcoulomb=0.8 rvdw=0.8 coulombtype=reaction-field nstenergy=100 nstxout=100 nstvout=100 ld-seed=1 gen-vel=yes gen-seed=1 "nsteps=$1" >grompp.mdp
  gmx grompp -maxwarn 1 >../made 2>&1 || no_setup "GROMACS made no input"
}
end_at 100000000
program=gmx_mpi inputs=topol.tpr
end_soon() { end_at $(($(sed -n 's/^Writing checkpoint, step \([0-9]*\) .*/\1/p' md.log | sort -n | tail -1) + 200)); }
unbroken() { on_two_nodes gmx_mpi mdrun $exact; }
run_with_kills
same_as_unbroken confout.gro traj.trr ener.edr
