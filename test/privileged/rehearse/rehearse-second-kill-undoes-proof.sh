#!/bin/bash
# A watched model with {step} labels writes four sets, and maps its restart file for reading and writing, as np.memmap does by default. It resumes exactly.
# Wrong: the first resume proves the restart. The second is from the job's first checkpoint and agrees too, but the verdict is NOTHING PROVEN.
# Right: EXACT, as in release 0.5.0. With CONTROL=1 the model reads the file.
. "$(dirname "$0")/../../lib/lib.sh"
mkdir run; cd run
cat >model.py <<'M'
import mmap, os, sys, time
first, heat = int(os.environ["KEDGE_RESTORED_STEP"]), 1
if first:
    with open(f"state.{first}", "r+b") as f: heat = int(f.read() if sys.argv[1:] else mmap.mmap(f.fileno(), 0)[:])
for step in range(first + 1, 5):
    heat = heat * 3 + step
    with open(f"state.{step}", "w") as f: f.write(f"{heat:9}")
    time.sleep(1.5)  # a step's work
with open("result", "w") as f: print(heat, file=f)
M
timeout -k 10 200 "$K" rehearse --watch 'state.{step}' --start-from none --check 'test -s "$1"' --compare result -- python3 model.py $(control && echo read) >"$T/log" 2>&1; status=$?
cat "$T/log"
[ $status = 0 ] && right "the restart is exact"
grep -q resumed-2 "$T/log" && grep -q 'not seen to read' "$T/log" || no_setup "status $status"
wrong "status $status for a restart that the first resume had proven, and with which the second agreed"
