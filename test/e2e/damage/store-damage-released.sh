#!/bin/bash
# A pinned, durable checkpoint has a flipped byte in the store. `kedge verify` finds it, and the rewrite from a node's good copy is
# under way when the job saves its next checkpoints. With no fault of any node or leader, retention deletes the nodes' good copies of
# the pin, although the leader knows that they are the only good ones.
# Right (promises 8 and 11; S16): the good copies stay until the store's is mended, so a rollback to the pin restores.
# CONTROL=1: the job saves only after verify has ended.
# Takes about 90 s.
. "$(dirname "$0")/../../lib/lib.sh" local
export KEDGE_SOCKET=$T/own.sock
build_rank; export KB=2048 NOWAIT=1 OPTIONAL=1
rank() { KEDGE_RUN=$1 KEDGE_RANK=0 KEDGE_SIZE=1 KB=32768 timeout 100 "$K" local exec --dir "$T/k" -- ./rank "${@:2}"; }
cluster up --nodes 3 --racks 3 -- --drain-rate 2MB/s
rank a p1 durable || no_setup "the first run failed"
file=$(find k/store/checkpoints -name '*.bundle'); pin=$(on kedge list | awk '$2 == 1 { print $1 }')
printf 'rot!' | dd of="$file" bs=1 seek=8000000 conv=notrunc status=none
on kedge verify >verify.log 2>&1 & verify=$!
within 60 eval 'on kedge events | grep -q "\"kind\":\"damage\""' || no_setup "verify found no damage"
[ -n "$CONTROL" ] && wait $verify
rank b 2 saved 3 saved 4 saved || no_setup "the second run failed"
wait $verify; cat verify.log; sleep 20; on kedge list
out=$(on kedge rollback "$pin" 2>&1) && out=$(rank c 2>&1 | tail -1)
[[ $out = *"restored step 1 "* ]] && right "the pin was restored"
wrong "the nodes' good copies were deleted while the store's was known to be damaged, and the pin gives: ${out:0:200}"
