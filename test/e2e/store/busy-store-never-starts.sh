#!/bin/bash
# The store is so busy that each file operation takes 2.2 s, as when thousands of agents start at once.
# Wrong: an agent gives up each try after 10 s, just before it would end, and begins again. It never starts.
# Right (promises.md: a fault "may cost time"; 0.3.0 started): it starts.
# With CONTROL=1 the store is quick.
# Takes about 40 s.
. "$(dirname "$0")/../../lib/lib.sh" agents served
new_store; store_made=1
serve_store --op-cost "$([ -n "$CONTROL" ] && echo 1ms || echo 2200ms)"; S=$served
agent n0 r0 A --nodes 1
within 90 grep -qs 'agent started' $T/n0.log; rc=$?
head -3 $T/n0.log
exit $rc
