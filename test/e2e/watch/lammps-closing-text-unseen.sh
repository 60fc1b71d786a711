#!/bin/bash
# LAMMPS loses 20 of its 500 atoms, writes four more whole sets, and is killed. The manual says that Kedge does not ask about a LAMMPS file that lacks
# little, since it ends in its closing text. But LAMMPS also begins each file with that text, so the relaunch is stopped with 70. Release 0.3.0 relaunched it.
# Right (docs/run.md): the job is relaunched from a set after the loss, and finishes. CONTROL=1 deletes no atoms.
# Needs: lammps
# Its sizes vary, so it gives a --check for that text.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > in <<'M'
if "${from} > 0" then "read_restart restart.${from}" else "lattice fcc 0.8442" "region box block 0 5 0 5 0 5" "create_box 1 box" &
  "create_atoms 1 box" "mass 1 1.0" "velocity all create 3.0 87287" "pair_style lj/cut 2.5" "pair_coeff 1 1 1.0 1.0 2.5"
fix 1 all nve
label again
if "$(step) == 40 && ${few} > 0" then "group gone id <= ${few}" "delete_atoms group gone"
run 10
write_restart restart.*
if "$(step) > 20 && ${from} == 0" then "shell sh ../await $(step-20)"
if "$(step) == 90 && ${from} == 0" then "quit 9"
if "$(step) < 100" then "jump SELF again"
M
run --watch 'restart.{step}' --start-from none --check 'tail -c 16 "$1" | grep -q "LammpS RestartT"' -- sh -c "echo \$KEDGE_RESTORED_STEP >../from; lmp -in in -screen none -var from \$KEDGE_RESTORED_STEP -var few $([ -n "$CONTROL" ] && echo 0 || echo 20)" >../log 2>&1 </dev/null; rc=$?; cat ../log
[ $rc = 124 ] && no_setup "timed out"
[ $rc = 0 ] && [ -e restart.100 ] && [ "$(cat ../from)" -gt 40 ] && right "the job finished from step $(cat ../from)"
[ -e restart.80 ] || no_setup "LAMMPS did not run"
wrong "the job ended with $rc, though each of its sets is whole"
