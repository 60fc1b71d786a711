#!/bin/bash
# A job keeps its last 4 saved checkpoints, of which the store has only some. It moves with --take-over. The old nodes stand still before
# they have passed anything on, and wake after 25 times --restore-wait, with their disks whole.
# Wrong: they have been given up by then. The kept checkpoints stay lost, although their holders are back.
# Right (promise 16): no kept checkpoint is lost once they are back.
# With CONTROL=1 they wake once the job has resumed.
# Takes about 70 s.
. "$(dirname "$0")/../../lib/lib.sh" own-network run
unset KEDGE_SOCKET
run_limit=200 run_flags=(--store "$S" --shell "$K local shell --dir $T/hosts" --ranks 1 --take-over --agent "--keep 4 --restore-wait 2s")
build asked.c job/model
echo 4 >last
run --hosts a1,a2 --agent "--drain-rate 8MB/s" -- ./model >a.log 2>&1 & a=$!
await grep -q "saved step 4" a.log
op drain --wait || no_setup "no drain"
[ -n "$(steps saved)" ] || no_setup "the store was too quick"
# Their ports for copies are closed until they stand still, so that the outcome is no race.
ports=$(ask status "','.join(n['hello']['data_address'].split(':')[-1] for n in j['nodes'])")
nft "add table inet t; add chain inet t in { type filter hook input priority 0; }; add rule inet t in tcp dport { $ports } drop" || no_setup "nft"
run --hosts b1,b2 -- ./model >b.log 2>&1 &
await grep -q "has the job" a.log
family() { local child; echo "$1"; for child in $(pgrep -P "$1"); do family "$child"; done; }
old=$(family $a)
kill -STOP $old
nft delete table inet t
await grep -q "restored step 4" b.log
control || sleep 50
kill -CONT $old
wait $a; echo "the old run exits with $?"
cat ./*.log; op list
within 20 holds list "[c['step'] for c in j if c['state'] != 'lost'] == [1, 2, 3, 4]" || wrong "steps $(steps lost) are lost, though their nodes came back whole"
right "all four are kept"
