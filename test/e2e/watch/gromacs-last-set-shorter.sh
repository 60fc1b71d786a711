#!/bin/bash
# GROMACS leaves its sums of energies out of state.cpt at a step where it has just written them, so that whole file is some hundred bytes shorter.
# If the job ends at such a step, Kedge takes the file for a stump, and ends the finished job with 70.
# Right: status 0, with the last set saved and nothing pinned. CONTROL=1 ends at another step.
# Needs: gromacs
. "$(dirname "$0")/../../lib/lib.sh" run
gmx solvate -cs spc216.gro -box 2 2 2 -o conf.gro >../made 2>&1 || no_setup "GROMACS made no box"
printf '#include "oplsaa.ff/%s.itp"\n' forcefield spce >topol.top
printf '[system]\nwater\n[molecules]\nSOL %d\n' "$(grep -c OW conf.gro)" >>topol.top
printf '%s\n' dt=0.002 rcoulomb=0.8 rvdw=0.8 coulombtype=reaction-field nstenergy=1000 >grompp.mdp
gmx grompp -maxwarn 1 >../made 2>&1 || no_setup "GROMACS made no input"
# Each run ends with a set, so that the steps do not depend on a clock.
cat > ../model.sh <<'M'
sets=0
for steps in 200 200 200 $([ -n "$CONTROL" ] && echo 200 || echo 450); do
  [ $sets = 0 ] || sh ../await $sets
  gmx mdrun -nt 1 -pin off -cpi state.cpt -nsteps $steps >>../made 2>&1 || exit 1
  sets=$((sets + 1))
done
M
run --watch state.cpt --start-from none --check gromacs -- sh ../model.sh >../log 2>&1 </dev/null; rc=$?; cat ../log
[ $rc = 124 ] && no_setup "timed out"
[ -n "$CONTROL" ] || [ "$(wc -c <state.cpt)" -lt $(($(wc -c <state_prev.cpt) - 64)) ] || no_setup "the last file is no shorter"
"$K" export --store "$T/store" ../out || no_setup "no export"
[ $rc = 0 ] && cmp state.cpt "$(find ../out -name state.cpt)" && ! grep -q pinned ../log && right "the job finished"
wrong "the job ended with $rc, though each of its sets is whole"
