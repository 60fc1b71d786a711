#!/bin/bash
# Step 10 is durable and step 20 is saved when all four nodes lose power. One agent is back when the operator runs `kedge export`, and the rest come a moment later.
# Wrong: the leader says that it cannot serve yet, but export takes its list for the whole truth. It writes step 10 and exits with 0, without a word.
# Right (export --help: if a cluster runs, "a checkpoint that is only saved is drained first"): it writes step 20, fails, or warns that it found no leader.
# Step 10 can be exported by its ID all along. CONTROL=1 has all agents back first.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { local n; for n in "${@:2}"; do agent "$n" "${n:0:1}" one --nodes 4 --drain-rate "$1"; done; }
start 100MB/s a1 a2 b1 b2; up 4
play first "a1 b1" 10 durable || no_setup "$(cat "$T/first")"
stop a1 a2 b1 b2; start 1KB/s a1 a2 b1 b2; up 4
play second "a1 b1" 20 || no_setup "$(cat "$T/second")"
stop a1 a2 b1 b2; start 100MB/s a1
within 120 holds status "j['waiting']" || no_setup "no leader"
op export "$(saved_id first 10)" "$T/named" || wrong "a durable checkpoint cannot be exported by its ID"
[ -z "$CONTROL" ] || { start 100MB/s a2 b1 b2; up 4; within 120 holds list "j[-1]['step'] == 20" || no_setup "no step 20"; }
timeout 240 "$K" export --store "$S" "$T/out" 2>"$T/said" & export=$!
# One that waits for the cluster gets it.
within 10 test -e "$T/out/checkpoint.json"
[ -n "$CONTROL" ] || start 100MB/s a2 b1 b2
wait $export; status=$?
cat "$T/said"
within 120 holds list "j[-1]['step'] == 20" || no_setup "step 20 is gone"
if [ $status = 0 ] && ! grep -q "may be saved on the nodes" "$T/said" && ! grep -q '"step": 20,' "$T/out/checkpoint.json"; then
    wrong "export gave step 10 as the newest, with status 0 and no warning, though step 20 was saved"
fi
echo "RIGHT: status $status"
