#!/bin/bash
# Python: a value that is protected with a function and a setter comes back changed, with no error.
# - bytes lose their trailing zero bytes. (Kedge's refusal of a bytes object says to "give a function that returns it, and a setter".)
# - a list of 64-bit integers, such as a random generator's state, is saved as float64 and loses its low bits.
# Right (promise 3): for each of the two, the exact value, or a refusal to save it. CONTROL=1 uses bytes that do not end in zero, and integers under 2**63.
. "$(dirname "$0")/../../lib/lib.sh" local
control=; [ "$CONTROL" = 1 ] && control=control
run() { timeout -s KILL 60 "$K" local exec --dir "$T/k" -- /usr/bin/python3 "$HERE/python-setter-value.py" "$@" $control >log 2>&1; grep -q ^done log || { cat log; exit 2; }; }
seen=
for name in flags rng; do
  "$K" local up --dir "$T/k" --nodes 2 --racks 2 >/dev/null || exit 2
  run save $name
  if [ -z "$control" ] && grep ^refused log; then :; else
    grep -q ^refused log || run load $name
    seen=$seen$(sed -n -e 's/^wrong://p' -e 's/^refused/ &/p' log)
  fi
  "$K" local down --dir "$T/k" >/dev/null; rm -rf "$T/k"
done
[ -z "$seen" ] && { echo "RIGHT: each value came back exactly, or was refused"; exit 0; }
echo "WRONG:$seen"; exit 1
