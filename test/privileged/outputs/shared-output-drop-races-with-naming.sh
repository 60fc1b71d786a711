#!/bin/bash
# At each step, each of four ranks names one output, appends a row, and drops it. Barriers end each step and each checkpoint. There is no fault.
# Wrong: a rank that names the output while the last user drops it gets a file that is being taken away. Rows are lost and the job ends with 0, or a call fails.
# Right (outputs.md: several ranks may name one output, which goes on from its end): it has all 2,000 rows. With CONTROL=1 the ranks take turns, under a lock.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import fcntl, mmap, os, random, time, kedge
rank = int(os.environ["KEDGE_RANK"])
shared = os.open("../counts", os.O_RDWR)
counts = memoryview(mmap.mmap(shared, 0)).cast("q")
def barrier():
    counts[rank] += 1
    while min(counts) < counts[rank]:
        time.sleep(0.0002)
with kedge.Client("ocean") as k:
    with k.load():
        pass
    for step in range(1, 501):
        time.sleep(random.random() * 0.003)  # the step's work
        if os.environ.get("CONTROL") or step == 1:
            fcntl.flock(shared, fcntl.LOCK_EX)
        with open(k.output_path("rows"), "a") as rows:
            print(step, rank, file=rows)
        k.drop("rows")
        fcntl.flock(shared, fcntl.LOCK_UN)
        barrier()
        if step % 100 == 0:
            k.save(step, {}, required=True)
            barrier()
PY
truncate -s 32 ../counts
run --ranks 4 --max-failures 1 --no-retry 1 -- python3 ../model.py 2>../log; status=$?
[ $status = 0 ] && [ "$(sort -u rows | wc -l) $(wc -l <rows)" = "2000 2000" ] && right "the output has every rank's rows"
[ $status != 0 ] || wrong "status 0, and the output has $(wc -l <rows) of 2000 rows; with its cuts, $(sort -u rows $(find . -name 'rows.cut-*' -type f) | wc -l)"
grep -q 'Error: .*the output' ../log || no_setup "the job gave $status: $(cat ../log)"
wrong "status $status: $(grep -m 1 'Error: ' ../log)"
