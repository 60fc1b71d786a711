#!/bin/bash
# A watched job's script packs each month of four steps as the next begins. A node is lost in the first month, so its name is a link.
# The set of step 4 ends that month, and is saved after the packing. The rank is killed at step 6.
# Right (promise 14): the month comes back, and is packed with each step once. CONTROL=1 leaves the last kill out.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.sh <<'M'
[ $KEDGE_RANK = 0 ] || exit 0
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 8); do
  [ $step != 5 ] || { : >>hist.0.txt; gzip -f hist.0.txt; }
  echo "$step row" >>hist.$(((step - 1) / 4)).txt
  case $step in 2 | 4 | 8) echo $step >restart.$step; touch done.$step ;; esac
  case $step in 3 | 6) [ -e ../at.$step ] || { echo $$ >../at.$step; until [ -e ../go.$step ]; do sleep 0.1; done; } ;; esac
done
M
mkdir job; cd job
cluster up --nodes 5 --racks 5 --plain-store
timeout -k 10 200 "$K" run --dir "$T/k" --ranks 3 --start-from none --watch 'restart.{step}' --done 'done.{step}' --check 'test -s "$1"' \
  --output 'hist.*.txt={step} ' --output-series 'hist.*.txt' -- sh -e ../model.sh >../log 2>&1 & job=$!
reaches() { await test -s ../at.$1; await holds list "any(c['step'] == $2 for c in j)"; }
reaches 3 2; cluster kill node0
reaches 6 4
grep -q 'keeps the outputs in' ../log || no_setup "the month was not hidden"
if control; then touch ../go.6; else kill -KILL "$(cat ../at.6)"; fi
wait $job; status=$?; cat ../log
rows=$({ zcat hist.0.txt.gz; cat hist.1.txt; } | cut -d' ' -f1 | xargs)
[ "$status $rows" = "0 $(seq 8 | xargs)" ] && [ ! -e hist.0.txt ] && right "each step is there once"
wrong "status $status, and the months have the steps $rows"
