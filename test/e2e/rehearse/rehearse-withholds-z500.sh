#!/bin/bash
# A right watched model has a set every 100 steps. It writes each record of the 500 hPa height at its own place in one file, z500.dat, which it reopens when it resumes.
# Wrong: the rehearsal takes z500.dat for a part of set 500, takes it away, and says BAD RESTART. So it does with history.h5 and set 5.
# Right: EXACT. With CONTROL=1 the file is z850.dat.
# Takes about 25 s
. "$(dirname "$0")/../../lib/lib.sh" run
cat >model.py <<'M'
import os, pathlib, sys, time
step = int(os.environ["KEDGE_RESTORED_STEP"])
x = int(pathlib.Path(f"restart.{step}").read_text()) if step else 1
with open(sys.argv[1], "r+b" if step else "wb", buffering=0) as height:
    while step < 1200:
        time.sleep(0.4)
        height.seek(step // 100 * 8)
        step += 100
        x = (x * 31 + step) % 900000 + 100000
        height.write(x.to_bytes(8, "big"))
        pathlib.Path(f"restart.{step}").write_text(str(x))
        pathlib.Path(f"done.{step}").touch()
M
file=z500.dat; ! control || file=z850.dat
timeout -k 10 200 "$K" rehearse --compare $file --watch 'restart.{step}' --done 'done.{step}' --start-from none --check 6 -- python3 model.py $file >"$T/rehearsal" 2>&1; status=$?
cat "$T/rehearsal"
[ $status = 0 ] || wrong "status $status for a right job: $(grep -m1 -E 'BAD|PROVEN' "$T/rehearsal")"
right "the rehearsal said EXACT"
