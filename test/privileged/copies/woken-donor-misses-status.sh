#!/bin/bash
# As in absent-donor-given-up.sh, the old nodes wake after a hand-over has ended without them. For a moment, they cannot reach the new leader.
# Wrong: their `kedge run` reads in the store that they are no donors, and leaves. The kept checkpoints stay lost.
# Right (promise 16): no kept checkpoint is lost once they are back. With CONTROL=1 they reach the leader at once.
# Takes about 75 s.
. "$(dirname "$0")/../../lib/lib.sh" own-network run
unset KEDGE_SOCKET
run_limit=200 run_flags=(--store "$S" --shell "$K local shell --dir $T/hosts" --ranks 1 --take-over --agent "--keep 4 --restore-wait 2s")
build asked.c job/model
echo 4 >last
setpriv --regid 7001 --clear-groups timeout 200 "$K" run "${run_flags[@]}" --hosts a1,a2 --agent "--drain-rate 8MB/s" -- ./model >a.log 2>&1 & a=$!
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
sleep 50
ports=$(ask status "','.join(n['hello']['control_address'].split(':')[-1] for n in j['nodes'] if n.get('up'))")
control || nft "add table inet t; add chain inet t out { type filter hook output priority 0; }
  add rule inet t out meta skgid 7001 tcp dport { $ports } reject with tcp reset" || no_setup "nft"
kill -CONT $old
control || { sleep 8; nft delete table inet t; }
wait $a; echo "the old run exits with $?"
cat ./*.log; op list
within 20 holds list "[c['step'] for c in j if c['state'] != 'lost'] == [1, 2, 3, 4]" || wrong "steps $(steps lost) are lost, though their nodes came back whole"
right "all four are kept"
