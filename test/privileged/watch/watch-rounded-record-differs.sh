#!/bin/bash
# A watched program steps by 0.02, writes a set at each whole time, and logs one row just after each, all with one decimal. It crashes once.
# Each row also has the number of its launch, so none comes again with the same bytes.
# Wrong: the row of the time 2.02 reads like the set's label, so it is kept and written again. The job ends with 0.
# Right (promises 14 and 15): the resumed launch is refused before it saves, and with the flag that it names, no row comes twice. CONTROL=1 prints two decimals.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'M'
import os, sys, time
label, digits = os.environ["KEDGE_RESTORED_SET"], 2 if os.environ.get("CONTROL") else 1
for step in range(int(open(f"r_{label}").read()) + 1 if label else 1, 253):
    if step % 50 == 1:
        time.sleep(0.5)  # a step's work, so the row is plainly later than the set
        with open("rows", "a") as rows: print(f"{step / 50:.{digits}f} {step}", os.environ["KEDGE_LAUNCH"], file=rows)
    if step % 50 == 0:
        with open(f"r_{step / 50:.{digits}f}", "w") as f: f.write(f"{step:03}")
    if step == 160 and not label:
        open(f"r_{4:.{digits}f}", "w").close(); os.system("sh ../await '2[.0]*'"); sys.exit(1)
M
job() { run --watch 'r_{time}' --start-from none --check 'test -s "$1"' --output 'rows={time} ' "$@" -- python3 ../model.py >../said 2>&1; status=$?; cat ../said; }
job
if [ $status = 70 ] && grep -q 'give --output-again cut' ../said; then
  [ "$(steps durable | sed 's/.* //')" = 2 ] || wrong "the resumed launch has saved before it was refused"
  job --output-again cut
fi
[ $status != 124 ] || no_setup "timed out"
[ "$status $(cut -d' ' -f2 rows | xargs)" = "0 $(seq 1 50 252 | xargs)" ] && right "each row is there once"
wrong "status $status, with this row twice: $(cut -d' ' -f1,2 rows | uniq -d | xargs)"
