#!/bin/bash
# A NumPy array is resized in place after a save. It is still the same array, but the memory that it had before is freed.
# Right (promise 3): the next checkpoint has the array's values. CONTROL=1 does not resize it.
. "$(dirname "$0")/../../lib/lib.sh" local
how=grows; control && how=stays
cluster up --nodes 2 --racks 2
for phase in save load; do
  on /usr/bin/python3 "$HERE/python-resized-array.py" $phase $how >log 2>&1
  cat log
  grep -q -e ^durable -e ^restored log || no_setup "the program failed"
done
grep -q ', 0 of them wrong' log && control && right "the values came back"
grep -q ': 200000 values, 0 of' log && right "the values came back"
wrong "every call succeeded, and the restored values are not those of the checkpoint call"
