#!/bin/bash
# OLD is release 0.3.0. Under it, step 10 is durable and step 30 is saved on the nodes when the allocation ends. A purge takes the store's two
# oldest files, credentials.pem and identity.pem. The same nodes then start with the new release.
# Wrong: the agents make a new identity and look for their copies under another name. The job resumes from step 10 with no word.
# Right (promises 1 and 4): it resumes from step 30, or the agents refuse.
# With CONTROL=1 only credentials.pem is purged.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { agent n0 r0 "$@" --nodes 2; agent n1 r1 "$@" --nodes 2; }
P=${OLD:?} build_rank; K=$OLD/bin/kedge
start one; up 2
play first "n0 n1" 10 durable || no_setup "$(cat first)"
stop n0 n1; start two --drain-rate 10KB/s; up 2
play second "n0 n1" 20 30 || no_setup "$(cat second)"
stop n0 n1; rm "$S/credentials.pem"; control || rm "$S/identity.pem"
build_rank; K=$P/bin/kedge
start three
decided() { ! kill -0 "${pid[n0]}" 2>/dev/null || are_up 2; }
within 90 decided || no_setup "the agents neither start nor end"
kill -0 "${pid[n0]}" 2>/dev/null || right "the agents refuse: $(tail -n 1 n0.log)"
play third "n0 n1"
[ "$(restored third)" = 10 ] && wrong "the job resumed from step 10, though the nodes have step 30"
right "$(head -n 1 third)"
