#!/bin/bash
# An ordinary user's rank reaches each limit that a queue can set. Right: its error names that limit.
. "$(dirname "$0")/../../lib/lib.sh" agents
build "$ROOT/test/e2e/memory/limited.c" rank
chown 65534 "$T"; chmod 755 "$T"; as=(setpriv --reuid 65534 --regid 65534 --clear-groups)
agent n0 r0 A --nodes 1; up 1
for letter in v d f n u l; do
    play $letter n0 1 $letter
    grep "^error .*ulimit -$letter" $letter || wrong "ulimit -$letter is not named: $(cat $letter)"
done
