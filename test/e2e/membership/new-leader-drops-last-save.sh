#!/bin/bash
# One rack, so a save goes through the store, which is slow. The job takes its last checkpoint, step 20, and exits. The next run
# starts at once, and waits for that save. Meanwhile the leader dies. It is an idle spare, and holds nothing.
# One node is paused for 0.9 s, well within what is allowed, as some always are among thousands.
# Wrong: the new leader lets the run begin before the other nodes have reconnected. Step 20 is thrown away, and step 10 is restored.
# Right (recovery.md: "The run waits for that save"): step 20 is restored.
# With CONTROL=1 the leader does not die.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=256
flags=(--drain-rate 250KB/s)
for n in s0 s1 s2; do agent $n r0 A "${flags[@]}"; done; up 3
within 120 holds status "sum(n['voter'] for n in j['nodes']) == 3" || no_setup "no voters"
ranks="n0 n1 n2 n3 n4 n5"
for n in $ranks; do agent "$n" r0 A "${flags[@]}"; done; up 9
play first "$ranks" 10 c20 || no_setup "the first run: $(cat "$T/first")"
within 120 holds status "j['drain']['id']" || no_setup "step 20 is not on its way"
launch second "$ranks"
within 120 holds status "j['ranks_waiting'] == 6" || no_setup "the second run does not wait"
leader=$(ask status "j['leader']"); [[ $leader = s? ]] || no_setup "the leader is no spare"
kill -STOP "${pid[n5]}"; [ -n "$CONTROL" ] || stop "$leader"
sleep 0.9; kill -CONT "${pid[n5]}"
ended || no_setup "the second run: $(cat "$T/second")"
echo "the restore took step $(restored second)"
[ "$(restored second)" = 20 ] || exit 1
