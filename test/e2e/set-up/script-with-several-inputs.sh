#!/bin/bash
# A script runs one model on two inputs in turn, with the same arguments and key. A fault comes during the second, or between the two.
# On its relaunch the script repeats the first, or skips it. Right: no program ever gets the set-up of the other input.
. "$(dirname "$0")/../../lib/lib.sh" set-up
export KEDGE_INPUT=both # which is false, so that only the order of the programs shows anything
cat >script.sh <<'M'
set -e
for input in 1 2; do
  [ -z "$SKIP" ] || [ ! -e done$input ] || continue
  echo $input >input
  [ $input = 1 ] || export HOLD=4
  echo "input $input"
  STEPS=$((3 * input)) kedge launch mpirun -n 6 $T/model
  touch done$input
  [ "$BETWEEN$KEDGE_LAUNCH" != yes1 ] || exit 3
done
M
script() {
  begin "$1"; export BETWEEN=${2:-}
  "$K" run --dir "$C" --ranks 6 --spares 1 --launcher -- sh "$T/script.sh" >log 2>&1 & job=$!
  [ -n "$BETWEEN" ] || { held 1; touch crash; }
  held 2; finish; cluster down
  awk '$1 == "input" { input = $2 } $1 == "launch" && $3 == "rank" { n++; if ($6 != input) exit 1 } END { if (n < 12) exit 1 }' log ||
    wrong "$1: a program had another input's set-up: $(cat log)"
}
repeats() { SKIP='' script repeats; }
skips() { SKIP=yes script skips; }
between() { SKIP=yes script between yes; }
episodes repeats skips between
right "each input had its own set-up"
