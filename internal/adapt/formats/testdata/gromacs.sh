#!/bin/bash
# Has GROMACS write checkpoints with each optional section into whole/. Essential dynamics is left out.
set -e
mkdir whole
# Twelve molecules on a grid. At random places, the two that are pulled could be too far apart.
cat >one.gro <<E
water
3
    1SOL     OW    1   0.230   0.628   0.113
    1SOL    HW1    2   0.137   0.626   0.150
    1SOL    HW2    3   0.231   0.589   0.021
1 3 0.75
E
gmx genconf -f one.gro -nbox 3 1 4 -o conf.gro
printf '#include "oplsaa.ff/%s.itp"\n' forcefield spce >topol.top
printf '[system]\nwater\n[molecules]\nSOL 12\n' >>topol.top
printf '[ %s ]\n%s\n' System "$(seq 36)" A "1 2 3" B "4 5 6" >index.ndx

# write PROGRAM NAME SETTING...: at step 30 the file has sums of energies, and at step 100 it has none.
write() {
  printf '%s\n' rcoulomb=0.8 rvdw=0.8 coulombtype=reaction-field nstcalcenergy=10 nstenergy=100 tc-grps=System tau-t=1 ref-t=300 "${@:3}" >grompp.mdp
  "$1" grompp -n index.ndx -maxwarn 9
  for steps in 30 100; do "$1" mdrun -nt 1 -pin off -nsteps $steps -cpo "whole/$2-$steps.cpt"; done
}
export GMX_MAXBACKUP=-1
pull=(pull=yes pull-ngroups=2 pull-group1-name=A pull-group2-name=B "pull-coord1-groups=1 2")
lambdas=(free-energy=yes init-lambda-state=0 "fep-lambdas=0 0.5 1" nstdhdl=10)
write gmx plain tcoupl=nose-hoover pcoupl=parrinello-rahman ref-p=1 compressibility=1e-6 tau-p=5
write gmx_d double tcoupl=v-rescale
write gmx modular integrator=md-vv tcoupl=v-rescale
write gmx pulled "${pull[@]}" pull-xout-average=yes pull-fout-average=yes
write gmx lambdas "${lambdas[@]}" separate-dhdl-file=no
GMX_DISABLE_MODULAR_SIMULATOR=1 write gmx expanded integrator=md-vv tcoupl=v-rescale free-energy=expanded "${lambdas[@]:1}" nstexpanded=10 lmc-stats=barker-transition lmc-move=metropolis
write gmx biased tcoupl=v-rescale "${pull[@]}" pull-coord1-type=external-potential pull-coord1-potential-provider=awh \
  awh=yes awh1-ndim=1 awh1-dim1-coord-index=1 awh1-dim1-start=0.1 awh1-dim1-end=1.4 awh1-dim1-force-constant=10 awh1-dim1-diffusion=1e-4
