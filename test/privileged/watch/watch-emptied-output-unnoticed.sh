#!/bin/bash
# LAMMPS under --watch, with its dump as an --output. The input lacks "append yes", which is LAMMPS's default, so a resumed run empties
# the file as it opens it. The job runs to step 300, and is then extended to step 600.
# Wrong: the frames that the durable checkpoint counts are gone, no cut has them, nothing is said, and the job ends with 0.
# Right (promise 15; "a program that empties the file on opening it after a restore loses no saved row"): those frames are still in some file,
# or at least the job does not end with 0. CONTROL=1 has "append yes".
. "$(dirname "$0")/../../lib/lib.sh" run
packages lammps
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_ess_singleton_isolated=1 OMPI_MCA_btl=self
cat >in.melt <<'M'
if "${from} > 0" then "read_restart restart.${from}" else "lattice fcc 0.8442" "region box block 0 3 0 3 0 3" "create_box 1 box" &
  "create_atoms 1 box" "mass 1 1" "velocity all create 3 1" "pair_style lj/cut 2.5" "pair_coeff 1 1 1 1"
fix 1 all nve
restart 100 restart.*
dump 1 all custom 50 traj id x y z
dump_modify 1 append ${append} sort id delay $(v_from+1)
run ${last} upto
M
export append=no
control && append=yes
job() {
  run --watch 'restart.{step}' --start-from none --check 'test -s "$1"' --output 'traj=ITEM: TIMESTEP\n{step}' -- \
    sh -c 'exec lmp -screen none -in in.melt -var append $append -var from $KEDGE_RESTORED_STEP -var last $0' "$1"
}
frames() { grep -ah -A1 '^ITEM: TIMESTEP' "$@" | grep -a '^[0-9]' | sort -nu | xargs; }
job 300 && [ "$(frames traj)" = "$(seq 50 50 300 | xargs)" ] || no_setup "the first run"
job 600; status=$?
ls -lR
[ $status != 124 ] || no_setup "timed out"
[ $status != 0 ] && right "the job ended with $status"
[ "$(frames -r .)" = "$(seq 50 50 600 | xargs)" ] && right "no frame is lost"
wrong "status 0, and all of the job's files together have only the frames $(frames -r .)"
