#!/bin/bash
# The nodes of an allocation stand still and lose their way to the store. A new allocation takes the job over and makes step 100 durable.
# The old nodes wake. Their run, which has been replaced, is told again and again that its checkpoints are saved, with IDs lower than one
# that is already durable, and their `kedge status` agrees. None of them can ever be restored. faults.md lists this as a limit.
# Right (promises 5 and 9: "a run that a newer run has replaced commits nothing"): no save is reported to the old run.
# CONTROL=1: the old nodes can reach the store when they wake. FIREWALL=1: while they stand still, a firewall refuses connections to them.
. "$(dirname "$0")/../../lib/lib.sh" served
export KEDGE_SOCKET=$T/own.sock
build_rank; export KB=2048 NOWAIT=1 OPTIONAL=1; mkdir store
new_store; serve_store
agents() {
  started=()
  for n in 0 1 2; do
    "$K" agent --store "$2" --dir "$T/$1$n" --name $1$n --domain r$n --nodes 3 --socket "$T/$1$n.sock" --listen "$3:0" --allocation $1 --restore-wait 3s 2> $1$n.log &
    started+=($!); own+=($!)
  done
  within 120 eval "[ -S $T/${1}0.sock ]" || no_setup "$(tail -1 ${1}0.log)"
}
rank() { KEDGE_SOCKET=$T/${1}0.sock KEDGE_RUN=$1 KEDGE_RANK=0 KEDGE_SIZE=1 WAIT=${WAIT:-60} timeout -s KILL 240 ./rank "${@:2}"; }
agents old "$served" 127.0.0.2; old=("${started[@]}")
GO_ON=1 WAIT=10 rank old 1 durable touchready awaitwoken 2 saved sleep5 3 saved sleep5 4 saved >old.out 2>&1 & job=$!
within 120 eval '[ -e ready ]' || no_setup "$(cat old.out)"
kill -STOP "${old[@]}"; [ -n "$CONTROL" ] || kill -9 $server
[ -z "$FIREWALL" ] || nft 'add table ip f; add chain ip f in { type filter hook input priority 0; }; add rule ip f in ip daddr 127.0.0.2 tcp flags syn reject with tcp reset' || no_setup "nft"
agents new "$T/store" 127.0.0.1
rank new 100 durable >new.out 2>&1; cat new.out; grep -q 'durable step 100' new.out || { touch woken; no_setup "the new allocation did not take over"; }
[ -z "$FIREWALL" ] || { sleep 3; nft delete table ip f; }
kill -CONT "${old[@]}"; sleep 5; touch woken; wait $job; rc=$?; cut -c1-200 old.out
told=$(grep -o 'saved step [2-4] id [0-9]*' old.out | xargs -d '\n' printf '%s; ')
[ $rc = 0 ] || wrong "the replaced run hung or crashed ($rc), and was not told"
grep -q 'saved step [2-4]' old.out || right "the replaced run was told of no save"
wrong "after $(grep -o 'durable step.*' new.out), the replaced run was told: $told"
