#!/bin/bash
# A watched job's script puts each finished month into a tar file, and removes it. The job is rehearsed, and then run. It loses a node in its second month.
# Wrong: the rehearsal's "killed node" seldom turns the outputs into links, as a real loss does, so it says EXACT. In the real job, tar packs the link:
# the month's archive has no rows, and the job ends with 0.
# Right (rehearse.md: it proves "that a job resumes exactly after a node is killed"): any verdict but EXACT, or whole archives. With CONTROL=1 the script has tar -h.
# Takes about 20 s
. "$(dirname "$0")/../../lib/lib.sh" local
mkdir job; cd job
cat >model.sh <<'M'
[ $KEDGE_RANK = 0 ] || exit 0
[ $KEDGE_RESTORED_STEP = 0 ] || cat restart.$KEDGE_RESTORED_STEP >/dev/null
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 42); do
  month=hist.$(((step - 1) / 20)).txt
  echo "$step row" >>$month
  [ $((step % 20)) != 0 ] || { tar ${CONTROL:+-h} --mtime=2030-01-01 --mode=644 -cf $month.tar $month; rm $month; }
  [ $((step % 3)) != 0 ] || { echo $step >restart.$step; touch done.$step; }
  [ $step != 25 -o -z "$PAUSE" -o -e ../paused ] || { echo $$ >../paused; exec sleep 1000; }
  sleep 0.06
done
M
flags=(--start-from none --watch 'restart.{step}' --done 'done.{step}' --check 'test -s "$1"' --output 'hist.*.txt={step} ' --output-series 'hist.*.txt')
for try in 1 2; do # the verdict must not depend on a race
  rm -rf kedge-rehearsal-*
  timeout -k 10 100 "$K" rehearse --ranks 1 "${flags[@]}" -- sh -e model.sh >../rehearsal 2>&1; status=$?; cat ../rehearsal
  [[ $status == 2[02] ]] || break
  ! control || wrong "status $status for a right job"
done
[[ $status != 2[02] ]] || right "two rehearsals in a row gave $status"
[ $status = 0 ] || no_setup "the rehearsal gave $status"

cluster up --nodes 5 --racks 5 --plain-store
PAUSE=1 timeout -k 10 110 "$K" run --dir "$T/k" --ranks 3 "${flags[@]}" -- sh -e model.sh >../log 2>&1 & job=$!
await test -s ../paused; await holds list "any(c['step'] == 24 for c in j)"
cluster kill node0; await grep -q "lost node0" ../log
kill -KILL "$(cat ../paused)" 2>/dev/null
wait $job; status=$?; cat ../log; tar -tvf hist.1.txt.tar
[ $status = 0 ] || { [ $status != 124 ] || no_setup "timed out"; right "the job was stopped, with $status"; }
rows=$(for month in hist.?.txt.tar; do tar -xOf $month; done | cut -d' ' -f1 | xargs)
[ "$rows" != "$(seq 40 | xargs)" ] || right "both archives have their rows"
wrong "the rehearsal said EXACT, but after a lost node the job ends with 0, and its archives have only the steps ${rows%% *} to ${rows##* } of 40"
