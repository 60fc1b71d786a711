#!/bin/bash
# A job script archives the finished output after each allocation. The manual of 0.5.0 says that the next file is then empty.
# Wrong: the next run takes the rows back from the spare, with no word, so the archive has them twice. Status 0.
# Right: the parts have each step once, or the second run tells of the missing output and of NAME.kedge-anew. CONTROL=1 makes that file.
. "$(dirname "$0")/../../lib/lib.sh" run
build statistics.c
export HOW=path
job() { run --ranks 1 --max-failures 1 -- ../model "$1"; }
job 10 && mv stats.0000 ../part-1 || no_setup "the first allocation"
control && touch stats.0000.kedge-anew
job 20 >../log 2>&1
status=$?
cat ../log
grep -q kedge-anew ../log && right "the user was told"
[ $status = 0 ] || no_setup "the second allocation gave $status"
got=$(grep -hv '#' ../part-1 stats.0000 | cut -d' ' -f1 | xargs)
[ "$got" = "$(seq 20 | xargs)" ] && right "the parts have each step once"
wrong "with status 0 and no word, the parts have the steps $got"
