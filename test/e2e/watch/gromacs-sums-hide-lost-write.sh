#!/bin/bash
# Three checkpoints of GROMACS lack its sums of energies. The last has them, but one of its writes fails unnoticed, so it is short by less than that write.
# Wrong: its trailer excuses the loss, and the job ends with 0. Right (promise 14): the job ends with 70, and names the short set. With CONTROL=1 no write fails.
# Needs: gromacs strace
. "$(dirname "$0")/../../lib/lib.sh" run
gmx solvate -cs spc216.gro -box 2 2 2 -o conf.gro >../made 2>&1 || no_setup "GROMACS made no box"
printf '#include "oplsaa.ff/%s.itp"\n' forcefield spce >topol.top
printf '[system]\nwater\n[molecules]\nSOL %d\n' "$(grep -c OW conf.gro)" >>topol.top
printf '%s\n' integrator=md-vv dt=0.002 rcoulomb=0.8 rvdw=0.8 coulombtype=reaction-field nstenergy=1000 >grompp.mdp
gmx grompp -maxwarn 1 >../made 2>&1 || no_setup "GROMACS made no input"
# Each run ends with a set, so that the steps do not depend on a clock.
cat > ../model.sh <<'M'
for sets in 0 1 2 3; do
  [ $sets = 0 ] || sh ../await $sets
  strace -f -o ../trace -P "$PWD/state_step200.cpt" -e trace=write -e inject=write:error=ENOSPC:when=$([ -n "$CONTROL" ] && echo 999 || echo 6) \
    gmx mdrun -nt 1 -pin off -cpi state.cpt -nsteps $(echo 60 20 20 100 | cut -d" " -f$((sets + 1))) >>../made 2>&1 || exit 1
done
M
run --watch state.cpt --start-from none --check gromacs -- sh ../model.sh >../log 2>&1 </dev/null; rc=$?; cat ../log; wc -c ./*.cpt
[ $rc = 124 ] && no_setup "timed out"
[ -n "$CONTROL" ] || grep -q INJECTED ../trace || no_setup "no write failed"
! grep -q "ended with exit status" ../log || no_setup "GROMACS noticed the errors"
[ $rc = 70 ] && grep -q "not saved.*state.cpt" ../log && [ -z "$CONTROL" ] && right "the job ends with 70, and names the short set"
"$K" export --store "$T/store" ../out || no_setup "no export"
saved=$(find ../out -name state.cpt)
timeout 110 gmx mdrun -nt 1 -pin off -cpi "$saved" -noappend -nsteps 10 >../read 2>&1 && right "status $rc, and GROMACS goes on from the newest checkpoint"
wrong "status $rc, and the newest checkpoint has $(wc -c <"$saved") of $(wc -c <state_prev.cpt) bytes, from which GROMACS cannot go on"
