#!/bin/bash
# GROMACS under --watch state.cpt, as in the recipe. A campaign's checkpoint is durable. The next submission lacks -cpi, so it starts over.
# Wrong: before each rename GROMACS copies the old file to state_prev.cpt, and Kedge takes that for the restart's read. So it pins nothing and
# says nothing, and the new run pushes out every checkpoint of the campaign, whose file is gone too.
# Right (promise 12): the campaign's checkpoint is still kept. With CONTROL=1 the script removes the old file, so that it is not copied.
. "$(dirname "$0")/../../lib/lib.sh" run
packages gromacs
export OMP_NUM_THREADS=1
gmx solvate -cs spc216.gro -box 2 2 2 -o conf.gro >../made 2>&1
printf '#include "oplsaa.ff/%s.itp"\n' forcefield spce >topol.top
printf '[ system ]\nwater\n[ molecules ]\nSOL %d\n' "$(grep -c OW conf.gro)" >>topol.top
printf '%s\n' nsteps=100000 nstlist=10 rcoulomb=0.8 rvdw=0.8 coulombtype=reaction-field >grompp.mdp
gmx grompp -maxwarn 5 >>../made 2>&1 || no_setup "$(tail ../made)"
cat >../model.sh <<'M'
[ -z "$CONTROL" ] || rm state.cpt
gmx mdrun -nt 1 -cpt 0.003 2>>../made &
until [ "$(kedge list | awk '$2 > 4 && $3 == "durable"' | wc -l)" -ge 2 ]; do kill -0 $! || exit 1; sleep 0.1; done
kill $!; wait
M
run --watch state.cpt --start-from none --check gromacs -- sh -c 'exec gmx mdrun -nt 1 -cpi state.cpt -nsteps 15000 2>>../made' || no_setup "the campaign"
campaign=$(id_of 1)
[ -n "$campaign" ] || no_setup "the campaign has no checkpoint"
run --no-retry 1 --watch state.cpt --start-from none --check gromacs -- sh ../model.sh; status=$?
[ $status != 124 ] || no_setup "timed out"
op list
holds list "any(c['id'] == $campaign for c in j)" && right "the campaign's checkpoint is kept"
wrong "status $status; the checkpoint of MD step 15000 is deleted, and the job is at $(gmx dump -cp state.cpt 2>/dev/null | grep -m1 '^step')"
