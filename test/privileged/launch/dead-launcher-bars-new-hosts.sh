#!/bin/bash
# Two members of an ensemble run on a list of hosts, and are started from the first, a1. That host dies, with both `kedge run`.
# The user starts them again from a2, with a3 in the place of a1.
# Wrong: each is refused for good, since the other's dead `kedge run` "has the hosts" of the old list. Release 0.5.0 resumes both.
# Right: both resume and finish. With CONTROL=1 they are started again from the host of the same name.
. "$(dirname "$0")/../../lib/lib.sh" members
imitate_hosts
new_members 1 one two
# member NAME NUMBER FROM HOSTS
member() {
  exec unshare --uts sh -c 'hostname "$0"; exec "$@"' "$3" env -C "$1" kedge run --ensemble "$T/place" --hosts "$4" --shell ssh --member-nodes 2 \
    --node-wait 10s --store checkpoints --agent "--topology $T/racks.txt" -- "$T/model" "$2" 3 >>"$1/log" 2>&1
}
member one 1 a1 a1,a2,b1,b2 & one=$!
member two 2 a1 a1,a2,b1,b2 & two=$!
await all_said 'saved step 1' one two
is_durable() { [ "$(S=$T/$1/checkpoints steps durable)" = 1 ]; }
await is_durable one; await is_durable two
kill -9 $one $two; wait
all_gone() { ! pgrep -f "agent .*$T/" >/dev/null; }
await all_gone
rm one/hold1 two/hold1
from=a2; ! control || from=a1
member one 1 $from a3,a2,b1,b2 & one=$!
member two 2 $from a3,a2,b1,b2 & two=$!
wait $one; first=$?; wait $two; second=$?
tail -n 20 one/log two/log
[ "$first $second" = "0 0" ] && right "both finished"
said one 'has the hosts' || no_setup "they failed for another reason"
wrong "statuses $first and $second: $(tail -n 1 one/log)"
