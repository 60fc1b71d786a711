#!/bin/bash
# A model keeps its elapsed time as a numpy.timedelta64, and protects it in seconds with a function and a setter. Its checkpoints are saved, but every restore
# raises TypeError: the search for a step counter takes the duration for a whole number, and calls int() on it.
# Right (C22, docs/integrate.md "A number ... needs a setter"): the job resumes. With CONTROL=1 the time is a numpy.int64.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'E'
import os, types, kedge, numpy as np
second = np.int64(1) if os.environ.get("CONTROL") == "1" else np.timedelta64(1, "s")
model = types.SimpleNamespace(elapsed=0 * second)
with kedge.Client("model") as k:
    k.protect("elapsed", lambda: model.elapsed / second, setter=lambda saved: setattr(model, "elapsed", int(saved) * second))
    saved = k.restore()
    model.elapsed += 600 * second
    k.checkpoint(saved.step + 1 if saved else 1, required=True)
    k.wait()
    print("elapsed", model.elapsed / second)
E
cluster up --nodes 2 --racks 2
on /usr/bin/python3 model.py >log 2>&1 || no_setup "$(cat log)"
on /usr/bin/python3 model.py >log 2>&1
grep -q 'elapsed 1200' log && right "the job resumed"
grep -q TypeError log || no_setup "$(cat log)"
wrong "the restore raised $(tail -1 log)"
