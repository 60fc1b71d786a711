#!/bin/bash
# Two ranks of a watched program drift apart, and the pattern has {rank}, as docs/run.md asks for that. Each rank creates its file at full size,
# and then reopens it for each field, as NetCDF programs do. Rank 0 is two sets ahead. As soon as rank 1 has CREATED its file of a set, Kedge
# takes the set for proven, and saves it with rank 1's fields unwritten. After a crash, the job resumes from zeros, and exits with 0.
# Right (promise 14: saved "only once the program has gone on to the next set"): the result of an unbroken run.
# CONTROL=1 leaves out the drift.
. "$(dirname "$0")/../../lib/lib.sh"
new_store
export KEDGE_SOCKET=$T/own.sock
cat > model.py <<'M'
import os, struct, time
rank, step, launch = (int(os.environ[v]) for v in ("KEDGE_RANK", "KEDGE_RESTORED_STEP", "KEDGE_LAUNCH"))
pause = 0 if launch == 0 else 0.1 if rank == 0 and not os.environ.get("CONTROL") else 0.5
fields = struct.unpack("2q", open(f"restart.{step}.{rank}", "rb").read()) if step else (1 + rank, 2)
while step < 8:
    step += 1
    fields = ((fields[0] * 31 + fields[1]) % 1000003, (fields[1] * 17 + step) % 1000003)
    time.sleep(pause)
    if (rank, step, launch) == (1, 6, 1): os.system('"$HERE/await_step.py" 1'); os._exit(1)
    with open(f"restart.{step}.{rank}", "wb") as f: f.write(bytes(16))
    for i, value in enumerate(fields):
        time.sleep(pause)  # gathers the field
        with open(f"restart.{step}.{rank}", "r+b") as f: f.seek(8 * i); f.write(struct.pack("q", value))
print(fields, file=open(f"result.{rank}", "w"))
M
mkdir plain job
(cd plain && KEDGE_RANK=1 KEDGE_RESTORED_STEP=0 KEDGE_LAUNCH=0 python3 ../model.py) || exit 2
cd job
timeout -k 10 100 "$K" run --store "$T/store" --agent "--dir $T/disk" --ranks 2 --watch 'restart.{step}.{rank}' --start-from none --check "${CHECK:-32}" -- python3 ../model.py >../log 2>&1; rc=$?
cat ../log
[ $rc = 0 ] || exit 2
grep -q 'resumed from' ../log || { echo "WRONG: no set was saved before the crash, though both ranks had gone on from four"; exit 1; }
cmp -s result.1 ../plain/result.1 && { echo "RIGHT: the result equals an unbroken run's"; exit 0; }
echo "WRONG: exit 0, and rank 1's result is $(cat result.1), not $(cat ../plain/result.1)"; exit 1
