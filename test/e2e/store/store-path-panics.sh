#!/bin/bash
# The store's path has a byte that is not UTF-8, such as a Latin-1 letter in a directory's name.
# Wrong: the agent panics as it claims the first epoch. Right: it works, or refuses with a message that says "UTF-8".
# With CONTROL=1 the name is UTF-8.
. "$(dirname "$0")/../../lib/lib.sh" agents
S=$T/$([ -n "$CONTROL" ] && printf 'caf\xc3\xa9' || printf 'caf\xe9')
agent n0 r0 A --nodes 1
decided() { [ -z "$(jobs -rp)" ] || are_up 1; }
within 120 decided
grep -a '^panic' $T/n0.log && wrong "the agent panicked"
if kill -0 ${pid[n0]} 2>/dev/null; then
    within 120 are_up 1 && play out n0 1 durable && right "the agent works"
else
    wait ${pid[n0]}; rc=$?
    [ -z "$CONTROL" ] && [ $rc != 0 ] && [ $rc -lt 128 ] && grep -ai '^kedge.*utf-\?8' $T/n0.log && right "the agent refused the path"
fi
tail -3 $T/n0.log; wrong "the agent neither works nor says what is wrong with the path"
