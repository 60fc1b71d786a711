#!/bin/bash
# A Python model saves `levels[step % 2]`, and learns its step only from the load. It is resumed from an odd step.
# Right (promise 3): the result of an unbroken run. With CONTROL=1 the run is broken at an even step.
. "$(dirname "$0")/../../lib/lib.sh" local
at=7; control && at=8
model() { timeout -k 5 110 "$K" run --dir "$T/k" --ranks 1 --max-failures 1 -- /usr/bin/python3 "$HERE/python-level-by-step.py" "$1" </dev/null 2>&1 | tee -a log | grep '^result'; }
cluster up --nodes 2 --racks 2
unbroken=$(model 12)
"$K" reset --yes --store "$T/k/store" >/dev/null && [ -n "$unbroken" ] && model $at || no_setup "$(cat log)"
resumed=$(model 12)
echo "unbroken: $unbroken; resumed at $at: $resumed"
[ "$resumed" = "$unbroken" ] && grep -q "^from $at" log && right "the same result"
[ -n "$resumed" ] || no_setup "$(cat log)"
wrong "the resumed job finished with another result"
