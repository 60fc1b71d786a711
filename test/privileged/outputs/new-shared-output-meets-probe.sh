#!/bin/bash
# Two ranks name next month's output at about the same time, and each adds a row. The file system is slow, which only widens a race that also shows without that. There is no fault.
# Wrong: rank 1 makes a directory of the output's name for a moment, to test that name. Rank 0's link then cannot take it, and its call fails with "Is a directory".
# Right (outputs.md: several ranks may name one output): both get its path. With CONTROL=1 rank 1 waits until rank 0 has named it.
# Needs: strace
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import glob, os, time, kedge
rank = int(os.environ["KEDGE_RANK"])
def wait(*patterns):
    while not any(map(glob.glob, patterns)):
        time.sleep(0.02)
with kedge.Client("ocean") as k:
    with k.load():
        pass
    if rank:
        wait("../named.0", "" if os.environ.get("CONTROL") else ".month.txt.kedge/*.spare")
    with open(k.output_path("month.txt"), "a") as rows:
        print("row", file=rows)
    open(f"../named.{rank}", "w").close()
    wait(f"../named.{1 - rank}")
    k.save(1, {}, required=True)
PY
cat >../slowly <<'SH'
[ "$KEDGE_RANK" = 1 ] || exec strace -f -o /dev/null -e inject=rename:delay_enter=3s:when=2 "$@"
exec strace -f -o /dev/null -P "$PWD/month.txt" -e inject=rmdir:delay_enter=6s:when=1 "$@"
SH
run --ranks 2 --max-failures 1 -- sh ../slowly python3 ../model.py 2>../log; status=$?
[ $status = 0 ] && [ "$(xargs <month.txt)" = "row row" ] && right "both ranks have added their rows"
grep -q 'Error: ' ../log || no_setup "the job gave $status: $(cat ../log)"
wrong "status $status, since a rank that names the output is told:$(grep -m 1 'Error: ' ../log | sed 's/.*://')"
