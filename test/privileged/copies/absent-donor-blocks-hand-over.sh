#!/bin/bash
# A job moves with --take-over, and the old nodes stand still with the only copies of some kept checkpoints. The job resumes
# from the store. A third allocation then asks for it.
# Wrong: that hand-over does not begin for 20 times --restore-wait, which by default is as long as the third one waits.
# Right (promise 16): it begins soon, and the first nodes still bring their checkpoints when they wake.
# With CONTROL=1 they wake before the third allocation asks.
# Takes about 50 s.
. "$(dirname "$0")/../../lib/lib.sh" own-network run
unset KEDGE_SOCKET
run_limit=280 run_flags=(--store "$S" --shell "$K local shell --dir $T/hosts" --ranks 1 --take-over --agent "--keep 4 --restore-wait 10s")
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
control && kill -CONT $old && wait $a
run --hosts c1,c2 -- ./model >c.log 2>&1 &
within 100 grep -q "restored step 4" c.log || { cat ./*.log; op status; wrong "the job has not gone on to the third allocation"; }
control || { kill -CONT $old; wait $a; }
cat ./*.log; op list
within 60 holds list "[c['step'] for c in j if c['state'] != 'lost'] == [1, 2, 3, 4]" || wrong "steps $(steps lost) are lost, though their nodes came back whole"
right "the job has moved again, and all four are kept"
