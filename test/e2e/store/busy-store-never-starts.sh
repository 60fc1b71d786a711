#!/bin/bash
# The store is so busy that each file operation takes 2.2 s, as when thousands of agents start at once.
# Wrong: an agent gives up each try after 10 s, just before it would end, and begins again. It never starts.
# Right (promises.md: a fault "may cost time"; 0.3.0 started): it starts.
# With CONTROL=1 the store is quick.
# Takes about 40 s.
. "$(dirname "$0")/../../lib/lib.sh" agents
export WAIT=30
export KEDGE_STORE_SECRET_FILE=$T/secret
$K store serve --dir $T/store --op-cost "$([ -n "$CONTROL" ] && echo 1ms || echo 2200ms)" >$T/server.log 2>&1 &
within 30 grep -qs 'kedge://[0-9]' $T/server.log || no_setup "no server: $(cat $T/server.log)"
S=$(grep -om1 'kedge://[0-9.:]*' $T/server.log)
agent n0 r0 A --nodes 1
within 90 grep -qs 'agent started' $T/n0.log; rc=$?
head -3 $T/n0.log
exit $rc
