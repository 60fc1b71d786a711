#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# One rack, so a save goes through the store, which is slow. The job takes its last checkpoint, step 20, and exits. The next run
# starts at once, and waits for that save. Meanwhile the leader dies. It is an idle spare, and holds nothing.
# One node is paused for 0.9 s, well within what is allowed, as some always are among thousands.
# Wrong: the new leader lets the run begin before the other nodes have reconnected. Step 20 is thrown away, and step 10 is restored.
# Right (promises.md: "The run waits for that save"): step 20 is restored.
# With CONTROL=1 the leader does not die.
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
export KB=256
flags=(--drain-rate 250KB/s)
for n in s0 s1 s2; do agent $n r0 A "${flags[@]}"; done; up 3
within 30 holds status "sum(n['voter'] for n in j['nodes']) == 3" || nope "no voters"
ranks="n0 n1 n2 n3 n4 n5"
for n in $ranks; do agent "$n" r0 A "${flags[@]}"; done; up 9
run first "$ranks" 10 c20 || nope "the first run: $(cat "$d/first")"
within 30 holds status "j['drain']['id']" || nope "step 20 is not on its way"
launch second "$ranks"
within 30 holds status "j['ranks_waiting'] == 6" || nope "the second run does not wait"
leader=$(ask status "j['leader']"); [[ $leader = s? ]] || nope "the leader is no spare"
kill -STOP "${pid[n5]}"; [ -n "$CONTROL" ] || stop "$leader"
sleep 0.9; kill -CONT "${pid[n5]}"
ended || nope "the second run: $(cat "$d/second")"
echo "the restore took step $(restored second)"
[ "$(restored second)" = 20 ] || exit 1
