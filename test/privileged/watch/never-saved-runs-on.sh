#!/bin/bash
# No set of a watched job can ever be saved: the sets do not fit in KEDGE_STAGING (as they may not in /dev/shm). Kedge logs a line for each set, and
# lets the job run on with no checkpoint for as long as it likes. With MODE=open the program leaves its restart files open instead, to the same effect.
# Right (docs/run.md: "If no set can be saved, Kedge ends the job and says why"): the job is ended, as it is after a minute for other reasons.
# CONTROL=1 gives it room.
# Takes about 70 s.
. "$(dirname "$0")/../../lib/lib.sh"
new_store
export KEDGE_SOCKET=$T/own.sock KEDGE_STAGING=$T/staging
at_exit 'umount -l "$T/staging"'
mkdir staging && mount -t tmpfs -o size=$([ -n "$CONTROL$MODE" ] && echo 256M || echo 1M) tmpfs staging || exit 2
cat > model.py <<'M'
import os, time
held = []
for step in range(1, 4 if os.environ.get("CONTROL") else 27):
    time.sleep(5)
    f = open(f"restart.{step}", "wb"); f.write(bytes([step]) * 2000000); f.flush()
    held.append(f) if os.environ.get("MODE") == "open" and not os.environ.get("CONTROL") else f.close()
time.sleep(2); print("the model crashes after", step, "sets"); os._exit(42)
M
timeout -k 10 240 "$K" run --store "$T/store" --agent "--dir $T/disk" --no-retry 42 --watch 'restart.{step}' --start-from none --check 2000000 -- python3 model.py >log 2>&1; rc=$?
tail -4 log
[ $rc = 124 ] && exit 2
grep -Eq '[0-9]\)? is durable' log && { echo "RIGHT: sets were saved"; exit 0; }
if ! grep -q 'the model crashes' log; then
  [ $rc = 70 ] && [ -z "$CONTROL" ] && [ -e restart.1 ] && { echo "RIGHT: the job was ended, with status 70"; exit 0; }
  echo "WRONG: the job failed in another way, with status $rc"; exit 1
fi
echo "WRONG: the job ran for $SECONDS s and $(ls restart.* | wc -l) sets with none saved, until it crashed"; exit 1
