#!/bin/bash
# Jobs in Fortran, Python and Go each lose a node. Right: all ranks recall their set-ups. Python's computes once one of its modules has changed.
. "$(dirname "$0")/../../lib/lib.sh" set-up

outlasts_a_node() { held 1; spread "$1"; echo 2 >input; cluster kill node1; held 2; all 2 "recalled 1"; }
fortran() { build mesh.f90 mesh; begin fortran; launch "$T/mesh"; outlasts_a_node 2; finish; cluster down; }
python() {
  begin python; cp "$HERE/mesh.py" .; echo "BIAS = 0" >tuning.py
  OPENBLAS_NUM_THREADS=1 launch ./mesh.py; outlasts_a_node 1
  echo "BIAS = 2 + 3" >tuning.py; touch crash; held 3; all 3 "computed 7"
  finish; cluster down
}
digest() { grep -o '"digest":"[0-9a-f]*"' "$@"; }
has_stepped() { [ "$(grep -c '"stepped"' log)" -ge "$1" ]; }
# The ocean has no end, so it is halted, and an unbroken run then goes as far.
go() {
  local ocean=("$K" ocean --width 64 --height 96) step
  begin go; launch "${ocean[@]}" --steps 1000000 --pace 20ms --every 25 --set-up 100ms
  spread 1; await grep -q '"saved"' log; cluster kill node1; await has_stepped 2
  op halt >/dev/null; wait $job; cluster down
  [ "$(grep -o '"detail":"[a-z]*ed"' log | tr -d '\n')" = '"detail":"computed""detail":"recalled"' ] || wrong "go: $(cat log)"
  step=$(sed -n 's/.*"stopped".*"step":\([0-9]*\).*/\1/p' log)
  [ "$(digest log)" = "$("${ocean[@]}" --mode none --steps "$step" | digest)" ] || wrong "go: the result differs: $(cat log)"
}
episodes fortran python go
right "each language has recalled its set-up"
