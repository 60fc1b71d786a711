#!/bin/bash
# A Python model writes its output through a raw stream of its own class, which also copies each row to standard error.
# Python's own buffer and text file lie over that. The model is killed after step 4, when step 3 is saved.
# Wrong: Kedge hears of no file that is made over such a stream, so no save flushes them. The job ends with 0, without the first three rows.
# Right (promise 15): each step once, as with 0.6.0. CONTROL=1 leaves the stream out.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import io, os, kedge
class Tee(io.RawIOBase):
    def __init__(self, file): self.file = file
    def writable(self): return True
    def fileno(self): return self.file.fileno()
    def write(self, data):
        os.write(2, data)
        return self.file.write(data)
with kedge.Client("ocean") as k:
    path = k.output_path("log.txt")
    with k.load() as saved:
        done = saved.step if saved else 0
    raw = open(path, "ab", 0)
    log = io.TextIOWrapper(io.BufferedWriter(raw if os.getenv("CONTROL") else Tee(raw)))
    for step in range(done + 1, 7):
        print(step, file=log)
        if step % 3 == 0:
            k.save(step, {}, required=True)
            k.wait()
        if (done, step) == (0, 4):
            os.kill(os.getpid(), 9)
    log.flush()
PY
run --ranks 1 -- python3 ../model.py; status=$?
[ "$status $(xargs <log.txt)" = "0 1 2 3 4 5 6" ] && right "each step is there once"
wrong "status $status, and the output has the steps $(xargs <log.txt)"
