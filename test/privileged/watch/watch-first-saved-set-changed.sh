#!/bin/bash
# A watched program creates its next sets' files early, and fills the current one after that. It crashes once it has filled its first saved set,
# before it begins another. The known issues list this among the mistakes that Kedge cannot notice, but the file on disk shows it.
# Wrong: the restore replaces the finished file with the unfilled one. The job resumes from zeros, and ends with 0.
# Right ("status 70 after a changed saved set"): the right result, or an error. CONTROL=1 fills each set before it begins the next.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'M'
fill() { printf %03d $((100 + $1)) 1<>r.$1; }
[ $KEDGE_LAUNCH = 1 ] || { echo "resumed with $(cat r.$KEDGE_RESTORED_STEP)"; exit 0; }
printf 000 >r.1; fill 1; printf 000 >r.2
[ -z "$CONTROL" ] || fill 2
printf 000 >r.3; printf 000 >r.4
sh ../await 2
[ -n "$CONTROL" ] || fill 2
exit 1
M
run --watch 'r.{step}' --start-from none --check 3 -- sh ../model.sh >../log 2>&1; status=$?; cat ../log
[ $status != 124 ] || no_setup "timed out"
[ $status = 0 ] && grep -q 'resumed with 000' ../log && wrong "status 0, and the job resumed with 000, though its file had 102"
right "status $status, and the job did not resume from the unfilled set"
