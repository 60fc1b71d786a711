#!/bin/bash
# A program steps by 0.02, writes a set at each whole time, and logs its time with one decimal. So two rows after each set have the set's label,
# and a restore would keep them for the program to write again. That breaks the contract of --output.
# Right (watch.md, "Appended output"): a rehearsal fails, since the job is refused, and passes once the log has two decimals.
# It calls the restart bad if the program then logs the row of its set again.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >model.py <<'M'
import os, subprocess, sys
label = os.environ["KEDGE_RESTORED_SET"]
if label and sys.argv[2:]:
    with open("log", "a") as log: print(label, open(f"r_{label}").read(), file=log)
for step in range(int(open(f"r_{label}").read()) + 1 if label else 1, 401):
    with open("log", "a") as log: print(f"{step / 50:.{sys.argv[1]}f} {step}", file=log)
    if step % 50 == 0:
        with open(f"r_{step / 50:.2f}", "w") as f: f.write(f"{step:03}")
        if step > 150 and sys.argv[1] == "2": subprocess.run([os.environ["HERE"] + "/await_step.py", str(step // 50 - 2)], check=True)
M
rehearse() { timeout -k 10 240 "$K" rehearse --dir "$T" --watch 'r_{time}' --start-from none --check 'test -s "$1"' --output 'log={time} ' -- python3 model.py "$@" >../said 2>&1; rc=$?; cat ../said; }
rehearse 1
[ $rc = 70 ] && grep -q 'more digits' ../said || wrong "with one decimal, the rehearsal exited with $rc"
rehearse 2
[ $rc = 0 ] || wrong "with two decimals, the rehearsal exited with $rc"
rehearse 2 again
[ $rc = 20 ] || wrong "with a doubled row, the rehearsal exited with $rc"
right "only the bad logs fail their rehearsals"
