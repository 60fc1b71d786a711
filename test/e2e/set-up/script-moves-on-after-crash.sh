#!/bin/bash
# A script runs one model on two inputs, and tries each only once. The model crashes on the first, so the relaunch begins with the second.
# Wrong: it gets the first input's set-up. Right: it computes its own. With CONTROL=1 the model does not crash.
. "$(dirname "$0")/../../lib/lib.sh" set-up
cat >script.sh <<'M'
set -e
for input in 1 2; do
  mkdir tried$input 2>/dev/null || continue
  [ -z "$NAMED" ] || export KEDGE_INPUT=$input
  echo $input >input; echo "input $input"
  STEPS=$((3 * input)) HOLD=$((3 * input - 1)) kedge launch mpirun -n 6 $T/model
done
M
script() {
  begin "$1"
  "$K" run --dir "$C" --ranks 6 --spares 1 --launcher -- sh "$T/script.sh" >log 2>&1 & job=$!
  held 1
  [ -z "$NAMED" ] || spread 1
  control || { touch crash; held 2; }
  finish; cluster down
  awk '$1 == "input" { input = $2 } $1 == "launch" && $3 == "rank" { n++; if ($6 != input) exit 1 } END { if (n < 12) exit 1 }' log || wrong "a program had another input's set-up: $(cat log)"
}
named() { NAMED=yes script named; }
unnamed() { NAMED='' script unnamed; grep -q 'name the input in KEDGE_INPUT' log || wrong "no rank says why it is not remembered"; }
# A wrapper that has the name and the arguments of its program is a script too.
wrapped() {
  begin wrapped; printf '#!/bin/sh\necho $KEDGE_LAUNCH >in$$; mv in$$ input; exec $T/model\n' >model; chmod +x model
  HOLD=2 launch mpirun ./model; held 1; touch crash; held 2; all 2 "computed 2"; finish; cluster down
}
unwrapped() { begin unwrapped; HOLD=2 launch mpirun -n 2 "$T/model" : -n 4 ../model -v; held 1; spread 1; touch crash; held 2; all 2 "recalled 1"; finish; cluster down; }
episodes named unnamed wrapped unwrapped
right "each input had its own set-up"
