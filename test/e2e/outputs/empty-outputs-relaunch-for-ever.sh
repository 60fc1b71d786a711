#!/bin/bash
# A job begins both its outputs anew. One rank dies before the leg's first checkpoint, when the other has made that call, and so has copied its rows to its spare.
# Wrong: the next launch gives that rank those rows, though the checkpoint has none, so it asks for a relaunch. Meanwhile the other rank makes the call, and so on in turn.
# Right (promise 15): one more launch mends all, and each output has its header and rows once. With CONTROL=1 the rank dies after that checkpoint.
. "$(dirname "$0")/../../lib/lib.sh" run
build leg-printer.c
cat >../rank.sh <<'R'
# In the launch that fails, the last rank dies only once the first has called for a checkpoint.
if [ -e ../crash ] && [ $KEDGE_RANK = 1 ] && [ -z "$CONTROL" ]; then
  ../model 22; status=$?
  for _ in $(seq 100); do ! grep -qs '^25' .*STDOUT.0*/*.spare || break; sleep 0.1; done
  exit $status
fi
exec ../model 30
R
leg() { run --leg "$1" --ranks 2 --output 'STDOUT.{rank}' -- "${@:2}"; }
leg 1 ../model 20 || no_setup "the first leg"
mkdir archive
for file in STDOUT.?; do mv "$file" archive/ && touch "$file.kedge-anew"; done
if control; then echo 27; else echo 22; fi >../crash
leg 2 sh ../rank.sh >../log 2>&1; status=$?; cut -c1-200 ../log
[ ! -e ../crash ] && [ $status != 124 ] || no_setup "no crash, or timed out"
launches=$(grep -c ' launch [0-9]*: ' ../log) due="# step $(seq 21 30 | xargs)"
[ "$status $(cat STDOUT.0 STDOUT.1 | xargs)" = "0 $due $due" ] || wrong "status $status after $launches launches, and the outputs have: $(cat STDOUT.? | xargs)"
[ "$launches" -le 4 ] || wrong "it took $launches launches"
right "the leg finished after $launches launches, with each row once"
