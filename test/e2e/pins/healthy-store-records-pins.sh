#!/bin/bash
# A job pins ten checkpoints in a row, and its store is healthy.
# Right (promise 13): no call returns KEDGE_UNRECORDED.
# Runs alone, since a slow write counts as the store's absence.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.py <<'PY'
import warnings, kedge
warnings.simplefilter("error", kedge.UnrecordedWarning)
with kedge.Client("job") as k:
    for step in range(1, 11):
        assert k.save(step, {"step": step}, pin=True)
    k.wait()
PY
cluster up --nodes 3 --racks 3
on python3 model.py >log 2>&1 || wrong "$(cat log)"
