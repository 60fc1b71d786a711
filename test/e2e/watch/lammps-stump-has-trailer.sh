#!/bin/bash
# LAMMPS looks for write errors only after it has written its trailer. The disk is full for a moment during the last restart file, so that lacks its atoms and still has the trailer.
# LAMMPS fails, but its script goes on to exit with 0.
# Wrong: the stump is saved as the newest set, and the job ends with 0. Right (promise 14): a short set is not saved. With CONTROL=1 no write fails.
# Needs: lammps strace
. "$(dirname "$0")/../../lib/lib.sh" run
cat >in.melt <<'M'
lattice fcc 0.8442
region box block 0 10 0 10 0 10
create_box 1 box
create_atoms 1 box
mass 1 1
pair_style lj/cut 2.5
pair_coeff 1 1 1 1
variable set loop 5
label again
run 1
write_restart restart.${set}
if "${set} > 2" then "shell sh ../await $(v_set-2)"
next set
jump SELF again
M
cat >../model.sh <<'M'
strace -o ../trace -P "$PWD/restart.5" -e trace=write -e inject=write:error=ENOSPC:when=$([ -n "$CONTROL" ] && echo 999 || echo 2) lmp -in in.melt -log none >../lammps 2>&1
echo "LAMMPS has ended"
M
mkdir ../plain; sed /await/d in.melt >../plain/in.melt; (cd ../plain && lmp -in in.melt -screen none) || no_setup "LAMMPS did not run"
run --watch 'restart.{step}' --start-from none --check "$(wc -c <../plain/restart.1)" -- sh ../model.sh >../log 2>&1 </dev/null; rc=$?; cat ../log; tail -2 ../lammps; wc -c restart.*
[ $rc = 124 ] && no_setup "timed out"
[ -n "$CONTROL" ] || grep -q 'I/O error' ../lammps || no_setup "no write failed"
"$K" export --store "$T/store" ../out || no_setup "no export"
saved=$(find ../out -name 'restart.*')
echo "read_restart $saved" | lmp -log none >../read 2>&1 && right "status $rc, and LAMMPS reads ${saved##*/}"
wrong "status $rc, and the newest checkpoint has ${saved##*/} with $(wc -c <"$saved") of $(wc -c <restart.4) bytes, which LAMMPS cannot read"
