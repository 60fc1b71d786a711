#!/bin/bash
# A spin-up writes sets 1 to 5. A second phase counts from 1 again, renames its files into place, and ends at 3. Kedge saves its set 2 beside the spin-up's last,
# and exits with 0. The job's result, the second phase's set 3, is in no checkpoint.
# Right (promise 13): the status is not 0, or the store has that set. CONTROL=1 ends the second phase at 2.
. "$(dirname "$0")/../../lib/lib.sh" run
last=$([ -n "$CONTROL" ] && echo 2 || echo 3)
cat > ../model.sh <<'M'
put() { echo "$2 $1" >new; mv new r.$1; sleep 0.3; }
for s in 1 2 3 4 5; do put $s spin-up; done
sh ../await 3 || exit 3
for s in $(seq "$1"); do put $s result; done
M
run --watch 'r.{step}' --start-from none --check 'test -s "$1"' -- sh ../model.sh "$last" >../log 2>&1 </dev/null; rc=$?; cat ../log
[ $rc = 124 ] && no_setup "timed out"
[ $rc = 0 ] || right "the job ended with $rc"
rm r.*
run --watch 'r.{step}' -- true >../log 2>&1 </dev/null || no_setup "$(cat ../log)"
grep -qs "result $last" "r.$last" && right "the store has the result"
wrong "status 0, but the store does not have the result, set $last; it has $(cat r.* | xargs)"
