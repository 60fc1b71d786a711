#!/bin/bash
# A protected NumPy array is resized in place. It is still the same array, but Kedge goes on saving the memory that it had before,
# which is freed. The checkpoint becomes durable, and the restore succeeds with that memory's contents.
# Right (P3a, C22): the array's values, or a refusal. CONTROL=1 does not resize it.
. "$(dirname "$0")/../../lib/lib.sh" local
how=grows; control && how=stays
cluster up --nodes 2 --racks 2
for phase in save load; do
  on /usr/bin/python3 "$HERE/python-resized-array.py" $phase $how >log 2>&1
  cat log
  if grep -q ^refused log; then control && wrong "a plain array was refused"; right "refused"; fi
  grep -q -e ^durable -e ^restored log || no_setup "the program failed"
done
grep -q ', 0 of them wrong' log && control && right "the values came back"
grep -q ': 200000 values, 0 of' log && right "the values came back"
wrong "every call succeeded, and the restored values are not those of the checkpoint call"
