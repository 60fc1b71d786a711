#!/bin/bash
# Two ranks hold different bytes in a region that is declared the same on every rank: each has one non-zero value, at index 1 and at
# index 8. The checksum is equal for any such pair that lies 7 words apart, so the checkpoint is saved.
# Right (kedge.h, kedge_protect_same: "Each checkpoint checks that"): it is refused. CONTROL=1 uses indexes 1 and 9.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 2 --racks 2
cat >prog.py <<'END'
import os, kedge, numpy
counts = numpy.zeros(100, "i8")
counts[1 if os.environ["KEDGE_RANK"] == "0" else 9 if os.environ.get("CONTROL") == "1" else 8] = 5
with kedge.Client("model") as k:
    with k.load() as saved:
        if saved:
            saved.into("counts", counts)
    try:
        k.save(1, {"counts": kedge.Same(counts)}, required=True)
        print("saved", k.wait())
    except kedge.Error as error:
        print("refused:", error)
END
timeout -s KILL 110 "$K" run --dir "$T/k" --max-failures 1 --ranks 2 -- /usr/bin/python3 prog.py >log 2>&1
grep -q 'saved Info' log && wrong "the ranks differ, and the checkpoint was saved"
grep -Eq 'refused: .*(counts|same|differ)' log || no_setup "$(cat log)"
echo "RIGHT: $(grep -m1 'refused: ' log)"
