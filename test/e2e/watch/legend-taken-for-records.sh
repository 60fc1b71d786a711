#!/bin/bash
# A watched model's output begins with a numbered legend of its columns, such as "1. time". Its mark is '{time} '. It crashes at 2.4.
# Wrong: the legend's lines pass for records of the times 1 and 2, which Fortran prints so, and the job is refused.
# Right, as in release 0.5.0: the file is that of an unbroken run. With CONTROL=1 the legend is a comment.
. "$(dirname "$0")/../../lib/lib.sh" run
printf "${CONTROL:+# }%s\n" '1. time' '2. energy' '3. (unused)' >../legend
cat >../model <<'SH'
set -e
[ -s rows ] || cat ../legend >>rows
for step in $(seq $((KEDGE_RESTORED_STEP * 8 + 1)) 32); do
  time=$((step / 10)).$((step % 10))
  echo "${time%0} -$step.5" >>rows
  [ $((step % 8)) != 0 ] || echo "state $time" >restart_$time
  [ $step != 24 ] || [ -e ../crashed ] || { : >restart_3.2; sh ../await 2; touch ../crashed; exit 1; }
done
SH
run --watch 'restart_{time}' --start-from none --check 'test -s "$1"' --output 'rows={time} ' -- sh ../model >"$T/log" 2>&1 || wrong "status $?: $(cat "$T/log")"
grep -q 'resumed from .*(step 2)' "$T/log" || no_setup "the job did not resume from 1.6"
cmp <(head -3 rows) ../legend && cmp <(tail -n +4 rows | cut -d ' ' -f 2) <(seq -f -%g.5 32) && right "the legend and each row come once"
wrong "the output is: $(xargs <rows)"
