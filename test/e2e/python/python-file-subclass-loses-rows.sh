#!/bin/bash
# A Python model writes its output through a subclass of io.TextIOWrapper, which lists its stations before it opens the file. It crashes after its
# save of step 3, and resumes.
# Wrong: the collector has aged the object by then, so Kedge never finds or flushes it. The rows of steps 1 to 3 are lost, with status 0.
# Right (promise 15): all six rows. With CONTROL=1 it has no stations.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import io, os, kedge
class Gauges(io.TextIOWrapper):
    def __init__(self, path):
        self.stations = [[i] for i in range(0 if os.environ.get("CONTROL") else 100_000)]
        super().__init__(open(path, "ab"))
with kedge.Client("job") as k:
    path = k.output_path("gauges")
    with k.load() as saved: done = saved["step"] if saved else 0
    with Gauges(path) as gauges:
        for step in range(done + 1, 7):
            print(step, file=gauges)
            k.save(step, {"step": step}, required=True)
            k.wait()
            if step == 3: os._exit(3)
PY
run --ranks 1 -- python3 ../model.py >log 2>&1 || wrong "status $?: $(cat log)"
[ "$(xargs <gauges)" = "1 2 3 4 5 6" ] || wrong "status 0, and the output has: $(xargs <gauges)"
right "the output has every row"
