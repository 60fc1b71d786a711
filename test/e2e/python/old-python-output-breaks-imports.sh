#!/bin/bash
# A model under Python 3.9 has an output. At step 3 it first imports zipfile, as numpy.savez does. There is no fault. Python 3.10 does the same.
# Wrong: once the job has an output, no subclass of io.IOBase can be defined, so that import raises TypeError in Kedge's hook. The job gives up with 70.
# Right (client/python/pyproject.toml, ">=3.9"; promise 10): it finishes. With CONTROL=1 it imports zipfile at its start.
. "$(dirname "$0")/../../lib/lib.sh" run
packages python-3.9
cat >../model.py <<'PY'
import os, kedge
if os.environ.get("CONTROL"): import zipfile
with kedge.Client("job") as k:
    path = k.output_path("gauges")
    with k.load() as saved: done = saved["step"] if saved else 0
    with open(path, "a") as gauges:
        for step in range(done + 1, 5):
            print(step, file=gauges)
            if step == 3:
                import zipfile
                zipfile.ZipFile("fields.zip", "w").close()
            k.save(step, {"step": step}, required=True)
PY
run --ranks 1 -- kedge-python3.9 ../model.py >log 2>&1 || wrong "status $?, after $(grep -c '^TypeError' log) launches that ended with $(grep -m1 '^TypeError' log || cat log)"
[ "$(xargs <gauges)" = "1 2 3 4" ] || wrong "the output has: $(xargs <gauges)"
right "the job finished"
