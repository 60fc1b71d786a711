#!/bin/bash
# Step 10 is durable. Steps 20 (a pin) to 40 are saved on the nodes, ahead of a slow store, when the allocation ends. The store then loses all but
# checkpoints/, as by an `rm -r` that was stopped, or a copy of that directory alone. The agents say to run `kedge recover`, and the operator does.
# Wrong: the new log has no identity, so the agents make one, and look for their copies under another name. The job resumes from step 10 with no
# word, the pin is not listed, and `kedge drain --wait` gives 0, though all of it is still on the nodes' disks.
# Right (promises 1, 4 and 13): the job resumes from step 40, or somebody refuses, as the agents do when the store is new.
# With CONTROL=1 identity.pem is left too.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { agent n0 r0 "$@" --nodes 2; agent n1 r1 "$@" --nodes 2; }
start one; up 2
play first "n0 n1" 10 durable || no_setup "$(cat first)"
stop n0 n1; start two --drain-rate 10KB/s; up 2
play second "n0 n1" p20 30 40 || no_setup "$(cat second)"
stop n0 n1
spared=checkpoints; control && spared=identity.pem
find "$S" -mindepth 1 -maxdepth 1 ! -name checkpoints ! -name $spared -exec rm -r {} +
op list --store-only
op recover || right "recover refuses"
start three
decided() { ! kill -0 "${pid[n0]}" || are_up 2; }
within 90 decided 2>/dev/null || no_setup "the agents neither start nor end"
kill -0 "${pid[n0]}" 2>/dev/null || right "the agents refuse: $(tail -n 1 n0.log)"
play third "n0 n1" +1; cat third
[ "$(restored third)" = 10 ] || right "$(head -n 1 third)"
op drain --wait; status=$?; op list; op status
wrong "the job resumed from step 10, though the nodes have step 40 and the pin of step 20; drain --wait gives $status"
