#!/bin/bash
# The store is backed up at step 20. The next allocation takes a pin at step 9000. The store is lost, and the operator puts the backup back,
# runs `kedge recover`, and goes back with `kedge rollback --step 10`, all with no agents. The same nodes then start.
# Wrong: the rollback gets the ID that step 9000 had. The agents delete their step 9000, the only copy of a pin, with no word.
# Right (promises 5 and 11): no ID is given out twice, and step 9000 stays listed.
# With CONTROL=1 the agents are started before the rollback.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { agent n0 r0 "$@" --nodes 2; agent n1 r1 "$@" --nodes 2; up 2; }
start one
play first "n0 n1" 10 durable 20 durable || no_setup "$(cat first)"
stop n0 n1; cp -a "$S" backup; start two
play second "n0 n1" p9000 durable || no_setup "$(cat second)"
stop n0 n1; rm -r "$S"; cp -a backup "$S"
op recover || no_setup "recover fails"
control && start three
op rollback --step 10 || no_setup "no rollback"
control || start three
play third "n0 n1" +1 durable || no_setup "$(cat third)"
op drain --wait; op list
holds list "[c for c in j if c['step'] == 9000 and c['state'] != 'lost']" && right "step 9000 is kept"
wrong "the pin of step 9000 had the ID $(saved_id second 9000), the rollback got $(sed -n 's/^rank 0 restored.* id //p' third), and the pin is gone"
