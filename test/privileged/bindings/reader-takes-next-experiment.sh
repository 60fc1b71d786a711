#!/bin/bash
# A notebook opens an experiment's checkpoint with kedge.open. The user moves that store aside, and runs the next experiment at the old path.
# Wrong: an open checkpoint remembers only its path and ID, and the new store has the same IDs. So it gives the next experiment's values, under its own job and step.
# Right (promise 3): it gives its own values, or an error. With CONTROL=1 the next experiment has another path.
. "$(dirname "$0")/../../lib/lib.sh" run
export -f clock_was_fast; export fast_epoch
cat >model.py <<'END'
import sys
import kedge, numpy

number = int(sys.argv[1])
with kedge.Client(f"experiment-{number}") as k:
    k.save(100 * number, {"u": kedge.Block(numpy.full(4, number), 4, 0)}, required=True)
END
cat >experiment <<'END'
set -e
kedge init "$1"
S=$1 clock_was_fast # so that both stores give the same IDs
timeout 100 kedge run --store "$1" --agent "--dir $T/disk$2" -- python3 model.py "$2"
END
cat >notebook.py <<'END'
import os, subprocess, sys
import kedge

store = os.path.abspath("store")
subprocess.run(["bash", "experiment", store, "1"], check=True)
first = kedge.open(store)
before = list(first["u"][:])
os.rename(store, store + ".1")
subprocess.run(["bash", "experiment", store + os.environ.get("CONTROL", ""), "2"], check=True)
assert kedge.open(store + os.environ.get("CONTROL", "")).id == first.id, "the IDs differ"
try:
    after = list(first["u"][:])
except kedge.Error as error:
    print("verdict: it was refused:", error)
    sys.exit(0)
print(f"verdict: {first} gave {before}, and then {after}")
sys.exit(after != before)
END
python3 notebook.py >"$T/log" 2>&1 && right "$(sed -n 's/^verdict: //p' "$T/log")"
grep -q ^verdict "$T/log" || no_setup "$(cat "$T/log")"
wrong "$(sed -n 's/^verdict: //p' "$T/log")"
