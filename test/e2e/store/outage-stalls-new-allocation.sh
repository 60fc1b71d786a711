#!/bin/bash
# A second allocation starts on the same nodes, and all of them join. The store goes away before its first save, and the leader dies.
# The job resumes from the newest checkpoint, so it passes nothing over.
# Wrong: no save is reported until the store is back, or the dead node has been forgotten.
# Right (faults.md, "When the store is down"): saves and pins go on.
# With CONTROL=1 no node dies.
. "$(dirname "$0")/../../lib/lib.sh" agents
all=(n0 n1 n2 n3 n4)
start() { local i; for i in "${!all[@]}"; do agent "n$i" "r$i" "$1" --nodes 5 --restore-wait 60s; done; up 5; }
start A
play first "n0 n1" 10 durable || no_setup "the first run: $(cat "$T/first")"
stop "${all[@]}"; start B
play probe "n0 n1" || no_setup "the second allocation: $(cat "$T/probe")"
op unpin "$(saved_id first 10)" >/dev/null || no_setup "the store log is behind" # returns once the log has all the rest
victim=$(ask status "j['leader']")
rest=(); for n in "${all[@]}"; do [ "$n" = "$victim" ] || rest+=("$n"); done
WAIT=20 launch second "${rest[0]} ${rest[1]}" "await$T/go" 20 p30
within 120 said second "restored step 10" || no_setup "the second run: $(cat "$T/second")"
mv "$S" "$T/away"
[ -n "$CONTROL" ] || stop "$victim"
touch "$T/go"; ended
grep '^rank 0' "$T/second"
said second "saved step 30" || exit 1
