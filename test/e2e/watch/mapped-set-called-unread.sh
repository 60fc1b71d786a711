#!/bin/bash
# A watched program maps its restart file, and keeps the mapping, as np.load(mmap_mode="r") does. The kernel reports neither a read nor a close,
# so the rehearsal says that it was not seen to read, with status 22. Each real relaunch also pins a checkpoint. Release 0.3.0 said EXACT.
# Right: status 0. CONTROL=1 closes the mapping.
. "$(dirname "$0")/../../lib/lib.sh"
mkdir job; cd job || exit 2
cat >model.py <<'M'
import mmap, os, subprocess, time
step, x = 0, 1
if os.path.exists("state.cpt"):
    with open("state.cpt", "rb") as f:
        mapped = mmap.mmap(f.fileno(), 0, prot=mmap.PROT_READ)
    step, x = map(int, mapped[:].split())
    if os.environ.get("CONTROL"):
        mapped.close()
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
