#!/bin/bash
# A Python model grows its 64 MB array of particles with ndarray.resize after each save, as python.md allows. It has no Kedge settings.
# Wrong: once Kedge picks copy-on-write, it keeps a reference to the array, so the resize raises ValueError and the job dies.
# Right (python.md: "You may change; swap or resize them as soon as the call returns"): the job ends. CONTROL=1 sets KEDGE_SNAPSHOT=copy.
. "$(dirname "$0")/../../lib/lib.sh" local
[ -w /dev/userfaultfd ] || no_setup "no copy-on-write here"
cat >model.py <<'END'
import kedge, numpy

x = numpy.ones(8_000_000)
with kedge.Client() as k:
    with k.load():
        pass
    for step in range(1, 6):
        k.save(step, {"x": x})
        print("mode", k.status().mode, flush=True)
        x.resize(x.size + 1000)
        try:
            k.wait()
        except kedge.SkippedError:
            pass
END
cluster up --nodes 2 --racks 2
control && export KEDGE_SNAPSHOT=copy
on python3 model.py >log 2>&1 && right "the array could be resized after each save"
grep -q 'cannot resize' log || no_setup "$(cat log)"
wrong "in $(grep ^mode log | tail -n 1): $(grep 'cannot resize' log)"
