#!/bin/bash
# A Python model gives its output a large buffer with io.BufferedWriter(open(path, "ab"), 1 << 20). It crashes after its save of step 3, and resumes.
# Wrong: Kedge flushes the lower buffer first, and the upper one's flush only fills that. The rows of step 3 are lost, with status 0.
# Right (promise 15; outputs.md, "a Python file: Nothing"): all six rows. With CONTROL=1 the lower file has no buffer.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import io, os, kedge
with kedge.Client("job") as k:
    path = k.output_path("gauges")
    with k.load() as saved: done = saved["step"] if saved else 0
    gauges = io.BufferedWriter(open(path, "ab", 0 if os.environ.get("CONTROL") else -1), 1 << 20)
    for step in range(done + 1, 7):
        gauges.write(b"%d\n" % step)
        k.save(step, {"step": step}, required=True)
        k.wait()
        if step == 3 and not done: os._exit(3)
    gauges.close()
PY
run --ranks 1 -- python3 ../model.py >log 2>&1 || wrong "the job fails: $(cat log)"
[ "$(xargs <gauges)" = "1 2 3 4 5 6" ] || wrong "status 0, and the output has: $(xargs <gauges)"
right "the output has every row"
