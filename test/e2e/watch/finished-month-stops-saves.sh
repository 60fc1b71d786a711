#!/bin/bash
# A watched model appends to a file for each month of four steps, and writes a set at each third step. It is not said to flush them. It is killed at step 17.
# Wrong: the finished months never get a later record, so nothing after step 3 is saved while the job runs.
# Right (promise 14): it resumes from step 15, and each month has its rows once. A month that is still open, or that has rows beside the next one's, is waited for.
# With CONTROL=1 the model writes one file.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'SH'
[ -n "$CONTROL" ] && length=100 || length=4
echo $KEDGE_RESTORED_STEP >>../starts
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 21); do
  echo "$step row" >>hist.$(((step - 1) / length)).txt
  [ $((step % 3)) != 0 ] || { echo $step >restart.$step; touch done.$step; }
  [ $((step % 3)) != 1 -o $step = 1 -o $KEDGE_LAUNCH != 1 ] || sh ../await $((step - 1))
  [ $step:$KEDGE_LAUNCH != 17:1 ] || kill -KILL $$
done
SH
job() { run --ranks 1 --start-from none --watch 'restart.{step}' --check 'test -s "$1"' --output 'hist.*.txt={step} ' --output-series 'hist.*.txt' "$@" >"$T/log" 2>&1; status=$?; cat "$T/log"; }
run_limit=60 job --done 'done.{step}' -- sh -e ../model.sh
[ "$status $(xargs <../starts)" = "0 0 15" ] || wrong "status $status, the launches began at $(xargs <../starts), and these steps are saved: $(steps durable)"
[ "$(cut -d' ' -f1 hist.?.txt | xargs)" = "$(seq 21 | xargs)" ] || wrong "the months have $(xargs <hist.?.txt)"

# Each of these holds the row of step 23 back from hist.5.txt, while hist.6.txt has later ones.
for holds_back in 'exec 5>>hist.5.txt; echo "24 row" >>hist.6.txt' 'echo "20 row" >>hist.6.txt'; do
  rm -rf ../job/* ../job/.kedge-* ../job/.*.kedge-cuts ../disk "$S"; new_store
  job --no-retry 3 -- sh -c "echo '21 row' >hist.5.txt; $holds_back; echo 24 >restart.24; echo '25 row' >>hist.6.txt; echo 27 >restart.27; sh ../await 24; exit 3"
  grep -q 'hist.5.txt has no later record' "$T/log" && [ -z "$(steps durable)" ] || wrong "a set was saved after: $holds_back"
done
right "only finished months need no later record"
