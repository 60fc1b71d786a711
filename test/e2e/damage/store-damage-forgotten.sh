#!/bin/bash
# A pinned, durable checkpoint has a flipped byte in the store. `kedge verify` finds it, and the rewrite from a node's good copy begins.
# The leader's agent is restarted before that ends. The new leader knows nothing of the damage: status is OK and nothing mends it.
# Two checkpoints later the nodes' good copies are deleted, and the pin is lost for good.
# Right (promises 2, 8 and 11; S16): damage that has been found is mended, or the good copies stay, so a rollback to the pin restores.
# CONTROL=1: the leader is not restarted.
# Takes about 50 s.
. "$(dirname "$0")/../../lib/lib.sh" local
export KEDGE_SOCKET=$T/own.sock
build_rank; export KB=2048 NOWAIT=1 OPTIONAL=1
rank() { KEDGE_RUN=$1 KEDGE_RANK=0 KEDGE_SIZE=1 KB=16384 timeout 80 "$K" local exec --dir "$T/k" -- ./rank "${@:2}"; }
cluster up --nodes 5 --racks 5 -- --drain-rate 2MB/s
rank a p1 durable || no_setup "the first run failed"
file=$(find k/store/checkpoints -name '*.bundle'); pin=$(on kedge list | awk '$2 == 1 { print $1 }')
good=$(md5sum < "$file"); printf 'rot!' | dd of="$file" bs=1 seek=8000000 conv=notrunc status=none
leader=$(on kedge status | sed -n '1s/.*leader //p')
on kedge verify >verify.log 2>&1 & verify=$!
within 60 eval 'on kedge events | grep -q "\"kind\":\"damage\""' || no_setup "verify found no damage"
[ -n "$CONTROL" ] || { sleep 1; pkill -TERM -P $verify; cluster kill "$leader"; sleep 3; cluster start "$leader"; }
wait $verify; cat verify.log
within 30 eval '[ "$(md5sum < "$file")" = "$good" ]'
status=$(on kedge status | awk 'NR == 1 { print $1 }'); on kedge list
rank b 2 durable 3 durable || no_setup "the second run failed"; sleep 3
on kedge rollback "$pin"; out=$(rank c 2>&1 | tail -1)
[[ $out = *"restored step 1 "* ]] && right "the pin was restored"
wrong "30 s after the change of leader status was $status, with the damage unmended; the nodes' good copies were then deleted, and the pin gives: ${out:0:200}"
