#!/bin/bash
# A watched job's script packs each finished month with plain `gzip`. A node is lost in the first month, once step 3 is saved.
# Wrong: the month's name is now a link, which gzip refuses. Every relaunch fails there, and the job stops for a person.
# Right: the job finishes, as with 0.6.0, and each month has its rows once. With CONTROL=1 only the rank is killed.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.sh <<'M'
[ $KEDGE_RANK = 0 ] || exit 0
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 12); do
  echo "$step row" >>hist.$(((step - 1) / 5)).txt
  [ $((step % 5)) != 0 ] || gzip hist.$((step / 5 - 1)).txt
  [ $((step % 3)) != 0 ] || { echo $step >restart.$step; touch done.$step; }
  [ $step != 4 -o -e ../paused ] || { echo $$ >../paused; exec sleep 1000; }
done
M
mkdir job; cd job
cluster up --nodes 5 --racks 5 --plain-store
timeout -k 10 110 "$K" run --dir "$T/k" --ranks 3 --start-from none --watch 'restart.{step}' --done 'done.{step}' --check 'test -s "$1"' \
  --output 'hist.*.txt={step} ' --output-series 'hist.*.txt' -- sh -e ../model.sh >../log 2>&1 & job=$!
await test -s ../paused; await holds list "any(c['step'] == 3 for c in j)"
control || { cluster kill node0; await grep -q "lost node0" ../log; }
kill -KILL "$(cat ../paused)" 2>/dev/null
wait $job; status=$?; cat ../log
rows=$(zcat hist.?.txt.gz | cut -d' ' -f1 | xargs)
[ "$status $rows" = "0 $(seq 10 | xargs)" ] && right "status 0, and both months are packed"
wrong "status $status, and the packed months have the steps $rows"
