#!/bin/bash
# 20 nodes in four racks, of which 16 keep commit records. The ranks are on the other four. The leader's messages to those four are held up
# for a moment, in which step 20 is saved and the allocation ends. The next allocation is those four nodes, whose disks have every shard of step 20.
# Wrong: no disk there has the record, so the restore takes step 10, and says nothing of step 20.
# Right (promise 4): it takes step 20, or step 20 was never called saved.
# With CONTROL=1 no message is held up.
. "$(dirname "$0")/../../lib/lib.sh" own-network agents
export KB=256 GOMAXPROCS=2
flags=(--drain-rate 200KB/s --heartbeat 2s)
for i in {10..25}; do agent "n$i" "r$((i % 4))" A "${flags[@]}"; done; up 16
as=(setpriv --regid 7001 --clear-groups)
for i in {26..29}; do agent "n$i" "r$((i % 4))" A "${flags[@]}"; done
as=(); up 20
nft "add table ip t; add chain ip t out { type filter hook output priority 0; }; add rule ip t out meta skgid 7001 ct mark set 1" || no_setup nft
ranks="n26 n27 n28 n29"
launch first "$ranks" 10 durable "await$T/go" 20
await said first "durable step 10"
port=$(ask status "[n['hello']['control_address'].split(':')[-1] for n in j['nodes'] if n['hello']['name'] == j['leader']][0]")
control || nft "add rule ip t out ct mark 1 tcp sport $port meta length > 80 drop" || no_setup nft
touch "$T/go"
is_saved() { [[ " $(steps saved) " == *" 20 "* ]]; }
within 8 is_saved || { control && no_setup "step 20 was not saved"; right "step 20 is not called saved while its nodes lack the record"; }
id=$(id_of 20)
await holds status "not any(c['bundles_unsynced'] for c in j['checkpoints'])"
! control || await_record "$id" $ranks
stop "${!pid[@]}"; crash; nft "flush chain ip t out"
[ -z "$(find "$S" -name "manifest-$id")" ] || no_setup "step 20 has drained"
for i in {26..29}; do agent "n$i" "r$((i % 4))" B --nodes 4; done; up 4
play second "$ranks" || right "the restore refuses: $(head -1 "$T/second")"
op list; op events | grep '"restore"'
[ "$(restored second)" = 20 ] || wrong "step 20 was listed as saved, and all of its shards are here, but the restore took step $(restored second)"
right "the restore took step 20"
