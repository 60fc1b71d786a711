#!/bin/bash
# A table has a host, its row and its rack on each line, under a header that is a comment. The racks of each row are rack1 and rack2.
# Wrong: the rows are dropped with no word, and the racks of one name are merged across them. A saved checkpoint is lost with one row.
# Right (promise 1; rows.md: such a table "is refused unless it is clear"): the rows are read, or the file is refused. With CONTROL=1 the header is no comment.
. "$(dirname "$0")/../../lib/lib.sh" agents
printf '%s\n' "$(control || echo '# ')node,row,rack" n1,A,rack1 n2,A,rack2 n3,B,rack1 n4,B,rack2 n5,C,rack1 n6,C,rack2 >table
start() { local n; for n; do agent "$n" "" first --topology table --drain-rate 10B/s --restore-wait 5s; done; }
start n{1..6}
within 100 eval 'are_up 6 || ! kill -0 "${pid[n1]}" 2>/dev/null' || no_setup "no cluster"
are_up 6 || right "the file is refused: $(tail -n 1 n1.log)"
play saves "n1 n2 n3 n4 n5 n6" 10 || no_setup "$(cat saves)"
op status | grep Survives
worst="n1 n2"
for row in "n1 n2" "n3 n4" "n5 n6"; do
  for bundle in $(find $row -name '*.bundle' -printf '%f\n'); do
    [ -n "$(find $(printf '%s\n' n{1..6} | grep -vxF "${row/ /$'\n'}") -name "$bundle")" ] || worst=$row
  done
done
stop $worst; rm -rf $worst; start $worst; up 6
play resumes "n1 n2 n3 n4 n5 n6"
[ "$(restored resumes)" = 10 ] && right "step 10 has outlived the row of $worst"
wrong "step 10 was saved, and is gone with the one row of $worst. $(grep -m 1 '^rank 0' resumes)"
