#!/bin/bash
# LAMMPS deletes some atoms before it writes its last set, and exits with 0. Kedge does not save the shorter set. Each rerun moves it aside,
# computes it again and refuses it again, so the job can never finish.
# Right: the job finishes, at once or with the --check that the log names.
# CONTROL=1 deletes no atoms.
# Needs: lammps
. "$(dirname "$0")/../../lib/lib.sh" run
cat > in <<'M'
if "${from} > 0" then "read_restart restart.${from}" else "lattice fcc 0.8442" "region box block 0 5 0 5 0 5" "create_box 1 box" &
  "create_atoms 1 box" "mass 1 1.0" "velocity all create 3.0 87287" "pair_style lj/cut 2.5" "pair_coeff 1 1 1.0 1.0 2.5"
if "${from} == 50" then quit
fix 1 all nve
label again
if "$(step) == 40 && ${few} > 0" then "group gone id <= ${few}" "delete_atoms group gone"
run 10
write_restart restart.*
shell sleep 1
if "$(step) < 50" then "jump SELF again"
M
job() { run --watch 'restart.{step}' --start-from none "$@" -- sh -c "lmp -in in -screen none -var from \$KEDGE_RESTORED_STEP -var few $([ -n "$CONTROL" ] && echo 0 || echo 20)" >../log 2>&1; rc=$?; cat ../log; }
mkdir ../plain; sed /sleep/d in >../plain/in; (cd ../plain && lmp -in in -screen none -var from 0 -var few 0) || no_setup "LAMMPS did not run"
job --check "$(wc -c <../plain/restart.10)"
[ -e restart.50 ] || no_setup "LAMMPS did not finish"
if [ $rc = 70 ]; then
  grep -q "give --check" ../log || wrong "the log names no way on"
  job --check 'tail -c 16 "$1" | grep -q "LammpS RestartT"'
fi
[ $rc = 0 ] && right "the job finished"
wrong "the job still ends with status $rc"
