#!/bin/bash
# A watched program reads its restart file through a mapping in the default mode of np.memmap and mmap.mmap, which is shared and writable, and closes it at once.
# The rehearsal says that it was not seen to read, with status 22. Release 0.3.0 said EXACT.
# Right: status 0. CONTROL=1 maps the file for reading only.
. "$(dirname "$0")/../../lib/lib.sh"
mkdir job; cd job || exit 2
cat >model.py <<'M'
import mmap, os, subprocess, time
step, x = 0, 1
if os.path.exists("state.cpt"):
    control = os.environ.get("CONTROL")
    with open("state.cpt", "rb" if control else "r+b") as f:
        with mmap.mmap(f.fileno(), 0, access=mmap.ACCESS_READ if control else mmap.ACCESS_DEFAULT) as mapped:
            step, x = map(int, mapped[:].split())
while step < 12:
    time.sleep(0.6)
    step, x = step + 1, (x * 31 + step) % 900000 + 100000
    with open("next", "w") as f:
        f.write("%03d %d" % (step, x))
    os.rename("next", "state.cpt")
    subprocess.run([os.environ["HERE"] + "/await_step.py", str(step)], check=True)
with open("result", "w") as f:
    f.write(str(x))
M
timeout -k 10 240 "$K" rehearse --watch state.cpt --start-from none --check 10 --compare result -- python3 model.py >../log 2>&1; rc=$?
cat ../log
[ $rc = 0 ] && { echo "RIGHT: the restart is exact"; exit 0; }
grep -q 'not seen to read' ../log && { echo "WRONG: status $rc for a program that reads its restart file"; exit 1; }
exit 2
