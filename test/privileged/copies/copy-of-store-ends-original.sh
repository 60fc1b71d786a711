#!/bin/bash
# A job's agents have fixed ports. One node is down for a moment, while a second job starts on a copy of the store, as for a branch.
# The copy's leader finds that node's address in the lease that was copied, and keeps sending it the datagram "you are replaced".
# Right (store.md, "A copy of the store counts as a job of its own"; promise 10): the node's agent stays once it is back.
# With CONTROL=1 no job starts on the copy.
. "$(dirname "$0")/../../lib/lib.sh" own-network agents
original() { agent "n$1" "r$1" first --nodes 3 --listen "127.0.0.1:$((7000 + 10 * $1))"; }
for i in 0 1 2; do original $i; done; up 3
play out "n0 n1 n2" 1 durable || no_setup "$(cat out)"
await holds status "sum(bool(n.get('voter')) for n in j['nodes']) == 3"
await grep -qa 127.0.0.1:7020 "$S"/lease/[0-9]*
await grep -qa 127.0.0.1:7010 "$S"/lease/[0-9]*
await grep -qa 127.0.0.1:7000 "$S"/lease/[0-9]*
cp -a "$S" copy || no_setup "no copy"
i=$(ask status "[n for n in '012' if 'n' + n != j['leader']][0]")
stop "n$i"; up 2

if ! control; then
  S=$T/copy; agent b0 r0 second --nodes 2; agent b1 r1 second --nodes 2; agent b2 r2 second --nodes 2; up 3
  play branch "b0 b1 b2" +1 durable sleep3 || no_setup "$(cat branch)"
  S=$T/store
fi
for try in 1 2 3; do
  original "$i"
  within 10 test ! -e "/proc/${pid[n$i]}/fd/1" || { are_up 3 && right "the node is back in its job"; }
done
wrong "the original's agent has ended $try times: $(tail -n 1 "n$i.log")"
