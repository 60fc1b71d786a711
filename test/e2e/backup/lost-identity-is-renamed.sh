#!/bin/bash
# Step 10 is durable, and steps 20 (a pin) and 30 are only on the nodes. The store loses all but checkpoints/, and the operator runs `kedge recover`.
# The agents refuse to start, and the operator renames the nodes' directories as they say.
# Right (promises 1 and 13): the job resumes from step 30, and the pin reaches the store.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { agent a r0 "$@" --nodes 2 --restore-wait 3s; agent b r1 "$@" --nodes 2 --restore-wait 3s; }
start A; up 2; play first "a b" 10 durable || no_setup "$(cat first)"
stop a b; start B --drain-rate 10KB/s; up 2
play second "a b" p20 30 || no_setup "$(cat second)"
stop a b; find "$S" -mindepth 1 -maxdepth 1 ! -name checkpoints -exec rm -r {} +
op recover || no_setup "recover"
start C
for n in a b; do
  within 120 grep -q 'rename it to' $n.log || wrong "the agent does not refuse"
  wait "${pid[$n]}"
  mv $n/store-* "$n/$(sed -n 's/.*rename it to \([^ ]*\).*/\1/p' $n.log)" || wrong "the directory cannot be renamed"
done
start D; up 2; play third "a b"
[ "$(restored third)" = 30 ] || wrong "$(cat third)"
op drain --wait && holds list "[c for c in j if c['step'] == 20 and c['pinned'] and c['state'] == 'durable']" || wrong "the pin is not durable"
