#!/bin/bash
# A restart on another number of ranks protects some blocks of an array only after kedge_restore, so their saved cells are
# never restored. On the same number of ranks Kedge refuses the next checkpoint. On another number it accepts it, pins
# nothing and warns of nothing, and the last checkpoint that has those cells is deleted.
# Right (promise 12, "every rank must have restored all that was saved"; layouts.md, a layout that leaves saved cells
# out pins the checkpoint): a refusal, or a pin. CONTROL=1 restarts on the same number of ranks.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 2 --racks 2
run() { timeout -s KILL 110 "$K" run --dir "$T/k" --max-failures 1 --ranks "$1" -- /usr/bin/python3 "$HERE/reshard-late-block.py" "$2"; }
run 2 1 >first 2>&1 || no_setup "$(cat first)"
ranks=1; [ "$CONTROL" = 1 ] && ranks=2
run $ranks 8 >second 2>&1; rc=$?
sleep 2; "$K" local exec --dir "$T/k" -- "$K" list >list || no_setup
cat second list
[ $rc != 137 ] && grep -Eq 'refused: |is durable with' second || no_setup
grep -Eq '^ *[0-9]+ +1,?000 ' list && right "the checkpoint of step 1000 is kept; $(grep -m1 -o 'refused: .\{60\}' second)"
grep -q 'is durable with' second || no_setup
wrong "exit $rc, and step 1000, the only checkpoint with the ice of tiles 2 and 3, is deleted; $(grep -m1 'is durable with' second)"
