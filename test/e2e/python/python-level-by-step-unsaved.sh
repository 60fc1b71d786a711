#!/bin/bash
# As python-level-by-step, but the resumed run ends with no checkpoint, so no call comes at which Kedge could refuse it.
# Right (promise 3): the result of an unbroken run. With CONTROL=1 the run is broken at an even step.
. "$(dirname "$0")/../../lib/lib.sh" local
at=7; control && at=8
model() { on /usr/bin/python3 "$HERE/python-level-by-step.py" "$1" unsaved 2>&1 | tee -a log | grep '^result'; }
cluster up --nodes 2 --racks 2
unbroken=$(model 12) && on kedge reset --yes >/dev/null && model $at || no_setup "$(cat log)"
resumed=$(model 12) || no_setup "$(cat log)"
[ "$resumed" = "$unbroken" ] && right "the same result"
wrong "the unbroken run gave $unbroken, and the resumed one $resumed"
