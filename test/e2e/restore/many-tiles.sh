#!/bin/bash
# Four ranks on two nodes save 65,536 tiles with halos, dealt by rows. Three ranks restore them by columns, which takes a node several plans.
# Right: every cell is restored. With CONTROL=1 they are 1,024 tiles, which need one plan.
. "$(dirname "$0")/../../lib/lib.sh" local
build many-tiles.c
side=$(control && echo 32 || echo 256)
cluster up --nodes 2
"$K" run --dir "$T/k" --ranks 4 -- ./model "$side" >log 2>&1 || no_setup "$(tail -n 5 log)"
"$K" run --dir "$T/k" --max-failures 1 --ranks 3 -- ./model "$side" by-columns >log 2>&1 || wrong "$(tail -n 5 log)"
[ "$(grep -c '^restored in' log)" = 3 ] || wrong "not every rank has restored: $(cat log)"
right "every cell was restored"
