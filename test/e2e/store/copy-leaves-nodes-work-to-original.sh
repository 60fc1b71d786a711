#!/bin/bash
# An allocation ends with step 20 only on its nodes. The store is copied, and the copy is run on the same nodes. The original is then moved.
# Right: the copy is a job of its own. The agents of the moved store refuse to start, and resume from step 20 once the operator does as they say.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { agent a r0 "$@" --nodes 2; agent b r1 "$@" --nodes 2; }
start A; up 2; play first "a b" 10 durable || no_setup "$(cat first)"
stop a b; start B --drain-rate 1KB/s; up 2; play second "a b" 20 || no_setup "$(cat second)"
stop a b; cp -a store copy; S=$T/copy
start C; up 2; play third "a b"
[ "$(restored third)" = 10 ] || wrong "the copy: $(cat third)"
stop a b; mv store moved; S=$T/moved
start D
for n in a b; do
  within 120 grep -q 'rename it to' $n.log || wrong "the agent does not refuse"
  wait "${pid[$n]}"
  read -r from to < <(sed -n 's|.*, and \([^ ]*\) has .*rename it to \([^ ]*\).*|\1 \2|p' $n.log)
  mv "$from" "$n/$to" || wrong "the directory cannot be renamed"
done
start E; up 2; play fourth "a b"
[ "$(restored fourth)" = 20 ] || wrong "the moved store: $(cat fourth)"
