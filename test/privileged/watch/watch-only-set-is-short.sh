#!/bin/bash
# A watched program writes one restart at its end, and does not notice that a limit on the size of files cuts it short. The job is extended.
# Wrong: the stump is the job's only set, so it is saved and becomes durable. The next run resumes from it, to a wrong result.
# Right: the right result, or the first run does not end with 0. CONTROL=1 has no limit.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'M'
import array, os, resource, signal
step = int(os.environ["KEDGE_RESTORED_STEP"])
if not step and not os.environ.get("CONTROL"):
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (4096, -1))
field = array.array("q", [0] * 2048)
if step: open(f"r.{step}", "rb").readinto(field)
field = array.array("q", (cell + 1 for cell in field))
print("result", sum(field))
if not step: os.write(os.open("r.1", os.O_WRONLY | os.O_CREAT), field)
M
job() { run --watch 'r.{step}' --start-from none --check 16384 -- python3 ../model.py 2>&1 | tee ../log; return "${PIPESTATUS[0]}"; }
job || { [ -z "$(steps durable)" ] && right "refused, with nothing saved"; no_setup "the first run"; }
job; status=$?
grep -qx 'result 4096' ../log && right "the result is that of an unbroken run"
wrong "a stump is the durable checkpoint; status $status, with the $(grep -m1 ^result ../log), not 4096"
