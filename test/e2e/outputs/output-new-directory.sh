#!/bin/bash
# A program withdraws its output "diag.txt", changes to the next year's directory, and protects "diag.txt" there.
# Kedge goes on marking the file in the FIRST directory. Here that has been archived, so each checkpoint says "no file yet", and a
# restore moves the whole of the current file aside: the output silently loses steps from before the checkpoint.
# (If the first file is still in place, the restore fails instead, and the job cannot resume.)
# Right (kedge.h: the same name again replaces it; docs/reference/outputs.md): each step once. CONTROL=1 gives absolute paths.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 2 --racks 2
how=relative; [ "$CONTROL" = 1 ] && how=absolute
run() { timeout -s KILL 110 "$K" local exec --dir "$T/k" -- /usr/bin/python3 "$HERE/output-new-directory.py" "$1" $how; }
run 17 >log 2>&1 || { grep -q 'kedge.*Error' log && { echo "WRONG: refused: $(tail -1 log)"; exit 1; }; cat log; exit 2; }
run 19 >log 2>&1 || { echo "WRONG: the job cannot resume: $(tail -1 log)"; exit 1; }
got=$(cut -d' ' -f2 year1/diag.txt | xargs)
[ "$got" = "$(seq 11 19 | xargs)" ] && { echo "RIGHT: year1/diag.txt has steps $got"; exit 0; }
echo "WRONG: after a restore of step 15, with no error, year1/diag.txt has steps $got, not 11 to 19"; exit 1
