#!/bin/bash
# The store's file system hangs under a running job, and later answers again.
# Right: the page goes on loading, warns of the store meanwhile, and is OK afterwards.
# Needs: libfuse3-dev fuse3 pkg-config
. "$(dirname "$0")/../../lib/lib.sh" agents slowfs dashboard
slow_store 0 1000; server=$!
first_at_exit "kill -CONT $server"
for n in 0 1; do agent n$n r$n A --nodes 2; done; up 2
launch first "n0 n1" 10 durable awaitend
await said first "durable step 10"
dashboard; await shows 'badge ok'
kill -STOP $server
within 100 shows 'the store (has not answered|fails)' || wrong "the store hangs, and the page says: $(verdict)"
kill -CONT $server
within 100 shows 'badge ok' || wrong "the store is back, and the page says: $(verdict)"
