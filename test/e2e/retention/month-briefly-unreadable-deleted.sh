#!/bin/bash
# The rule keeps every tenth step, and step 10 waits on the nodes for a slow store. One of its files cannot be opened on its two nodes for a moment, and is then back, intact.
# Wrong: the leader has called the month lost, and has had every node delete its good copies of it, so nothing can bring it back. The job ends well without it.
# Right (promise 11: "A file that is missing today is not taken to be destroyed"; recovery.md: "If the file comes back, ... `kedge verify` finds the checkpoint again").
# With CONTROL=1 the month is pinned too.
. "$(dirname "$0")/../../lib/lib.sh" agents
flags=(--nodes 4 --keep-durable "2,10steps:50" --heartbeat 1s)
all() { for n in 0 1 2 3; do agent n$n rack$n A "${flags[@]}" "$@"; done; up 4; }
all --drain-rate 1kB/s
play first "n0 n1 n2 n3" 1 || no_setup "$(cat first)"
bundles() { find n? -name '*.bundle' | sort; }
bundles >before
play first "n0 n1 n2 n3" $(control && echo p)10 || no_setup "$(cat first)"
bundles | comm -13 before - >month
play first "n0 n1 n2 n3" 11 12 13 || no_setup "$(cat first)"
id=$(id_of 10) one=$(head -n 1 month | sed 's|.*/||; s/-.*//')
op list
for file in $(grep "$one" month); do mv "$file" "$file.away"; done
is_lost() { op events | grep "\"id\":$id," | grep -q '"kind":"lost"'; }
await is_lost
for file in $(grep "$one" month); do mv "$file.away" "$file"; done
play first "n0 n1 n2 n3" 14 || no_setup "$(cat first)"
op list
stop n0 n1 n2 n3; all
op verify; op drain --wait; code=$?
op list
[[ " $(steps durable) " == *" 10 "* ]] && right "the month is in the store"
wrong "step 10 was unreadable for a moment, and is gone: $(ls $(grep -v "$one" month) 2>/dev/null | wc -l) of its $(grep -vc "$one" month) untouched copies are left, and drain --wait gave $code"
