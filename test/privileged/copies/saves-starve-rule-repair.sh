#!/bin/bash
# The rule keeps step 1000, which waits for a slow store. A node that holds it loses its disk, and comes back empty. The job is relaunched, and saves
# every second. One rank runs a call ahead of the other, so some call is always open. After 40 more saves, the other holder loses its disk too.
# Wrong: a repair gives way to any open call unless its checkpoint is pinned. So step 1000 keeps one copy for good, and is then lost.
# Right (promises 1 and 8): a checkpoint that the rule names gets its two domains back, and survives the next loss of one.
# With CONTROL=1 the checkpoint is pinned too.
# Takes about 60 s.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=8192
start() { agent "n$1" "r$1" A --nodes 2 --keep-durable 2,1000steps:5 --drain-rate 100KB/s; }
replace() { stop "n$1"; rm -r "n$1"; start "$1"; up 2; }
start 0; start 1; up 2
play first "n0 n1" "$(! control || echo p)1000" || no_setup "$(cat first)"
await holds list "not any(c.get('bundles_unsynced') for c in j)"
replace 0
for rank in 0 1; do
  words=()
  for step in {1001..1100}; do words+=("awaittick$((step + rank))" "c$step"); done
  KEDGE_STORE=$S KEDGE_RUN=second KEDGE_RANK=$rank KEDGE_SIZE=2 KEDGE_SOCKET=$T/n$rank.sock ./rank "${words[@]}" >>ranks.log 2>&1 &
  job[rank]=$!
done
for step in {1001..1041}; do touch "tick$step"; sleep 1; done # the model's pace
await holds list "j[-1]['step'] == 1040"
op list
crash; replace 1
await holds status "not j.get('gathering') and not j.get('waiting')"
op list
[[ " $(steps saved) $(steps durable) " == *" 1000 "* ]] || wrong "the rule's step 1000 is lost, though the two disks failed 40 saves apart"
right "step 1000 has survived"
