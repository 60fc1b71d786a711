#!/bin/bash
# Two ranks of a watched program drift apart, and the pattern has * for the rank. Each rank creates its file at full size, and opens it
# again to fill it. Rank 0 is a set ahead, and rank 1 has only created its file of set 3, when the job crashes.
# Wrong: rank 0's later sets vouch for set 3, which is saved with rank 1's zeros. The job resumes from those, and ends with 0.
# Right (promise 14): the result of an unbroken run, or a refusal that saves no torn set. CONTROL=1 has {rank} in the pattern.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'M'
import os, time
rank, step, launch = (int(os.environ[name]) for name in ("KEDGE_RANK", "KEDGE_RESTORED_STEP", "KEDGE_LAUNCH"))
def wait_for(path):
    while not os.path.exists(path): time.sleep(0.05)
state = int(open(f"r.{step}.{rank}").read()) if step else 100
for step in range(step + 1, 7):
    state += 1
    if launch == 1 and (rank, step) == (0, 4): wait_for("r.3.1")
    with open(f"r.{step}.{rank}", "w") as f: f.write("000")
    if launch == 1 and (rank, step) == (1, 3):
        wait_for("r.5.0"), os.system("timeout 10 sh ../await 3"), os._exit(1)
    with open(f"r.{step}.{rank}", "r+") as f: f.write(str(state))
    if launch > 1 or step < 3: wait_for(f"r.{step}.{1 - rank}")
M
rank='*'
control && rank='{rank}'
run --ranks 2 --watch "r.{step}.$rank" --start-from none --check "${CHECK:-6}" -- python3 ../model.py >../said 2>&1; status=$?; cat ../said
[ $status != 124 ] || no_setup "timed out"
[ $status = 0 ] && [ "$(cat r.6.1)" = 106 ] && right "the result is that of an unbroken run"
[ $status != 0 ] && [[ $(steps durable) != *[345]* ]] && right "refused, and no torn set was saved"
wrong "status $status, and rank 1 ends with $(cat r.6.1), not 106"
