#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# A second allocation starts on the same nodes, and all of them join. The store goes away before its first save, and the leader dies.
# The job resumes from the newest checkpoint, so it passes nothing over.
# Wrong: no save is reported until the store is back, or the dead node has been forgotten.
# Right (promises.md, "The store is down"): saves and pins go on.
# With CONTROL=1 no node dies.
# shellcheck source-path=SCRIPTDIR source=../core/lib.sh disable=SC1091
. "$(dirname "$0")/../core/lib.sh"
all=(n0 n1 n2 n3 n4)
start() { local i; for i in "${!all[@]}"; do agent "n$i" "r$i" "$1" --nodes 5 --restore-wait 60s; done; up 5; }
start A
run first "n0 n1" 10 durable || nope "the first run: $(cat "$d/first")"
stop "${all[@]}"; start B
run probe "n0 n1" || nope "the second allocation: $(cat "$d/probe")"
op unpin "$(id_of first 10)" >/dev/null || nope "the store log is behind" # returns once the log has all the rest
victim=$(ask status "j['leader']")
rest=(); for n in "${all[@]}"; do [ "$n" = "$victim" ] || rest+=("$n"); done
WAIT=20 launch second "${rest[0]} ${rest[1]}" "await$d/go" 20 p30
within 60 said second "restored step 10" || nope "the second run: $(cat "$d/second")"
mv "$store" "$d/away"
[ -n "$CONTROL" ] || stop "$victim"
touch "$d/go"; ended
grep '^rank 0' "$d/second"
said second "saved step 30" || exit 1
