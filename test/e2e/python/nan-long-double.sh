#!/bin/bash
# An array of long doubles (type f16: numpy.longdouble, real(10)) turns to NaN. Kedge neither warns nor pins, and deletes the last clean checkpoint.
# Right (promises.md, "A typed array of floats gains NaNs"): step 1 is pinned. CONTROL=1 uses f8.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 2 --racks 2
cat >prog.py <<'END'
import os, kedge, numpy
u = numpy.ones(100, "f8" if os.environ.get("CONTROL") == "1" else numpy.longdouble)
with kedge.Client("model") as k:
    with k.load() as saved:
        if saved:
            saved.into("u", u)
    for step in range(1, 6):
        k.save(step, {"u": u}, required=True)
        k.wait(kedge.Level.DURABLE)
        u[:] = numpy.nan
END
on /usr/bin/python3 prog.py || exit 2
sleep 2; on "$K" list >list || exit 2
grep -Eq '^ *[0-9]+ +1 ' list && { echo "RIGHT: step 1 is kept"; exit 0; }
echo "WRONG: only steps $(awk 'NR > 1 {print $2}' list | xargs) are left, in which u is all NaN"; exit 1
