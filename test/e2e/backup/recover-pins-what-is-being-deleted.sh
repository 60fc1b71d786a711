#!/bin/bash
# A healthy job saves, and its leader deletes old checkpoints. Meanwhile the operator runs `kedge recover`, several times since this is a race.
# Wrong: `recover` calls the log damaged, and pins a checkpoint that the leader is just deleting. That pin is lost for good, so
# `kedge run`, `drain --wait` and `clean` fail until it is unpinned.
# Right (promises.md, 13 and 8): the job, which pinned nothing, ends with 0.
# With CONTROL=1 the operator runs `kedge list` instead.
# Writes about 2 GB.
. "$(dirname "$0")/../../lib/lib.sh" pair
verb=recover; [ -z "$CONTROL" ] || verb=list
pair_up || no_setup "no agents"
words=(); for i in $(seq 40); do words+=("+$i" saved); done
rebuilt=0
for round in $(seq 12); do
    rm -f status
    { pair_job "${words[@]}" >log; echo $? >status; } &
    until [ -s status ]; do
        op $verb >said 2>&1
        if grep -q rebuilt said; then rebuilt=$((rebuilt + 1)); fi
    done
    wait
    if [ "$(cat status)" != 0 ]; then
        tail -1 log; op list | tee listed
        grep -q "lost.*found by kedge recover" listed || no_setup "the job failed in another way"
        wrong "in round $round, recover has left a lost pin in a healthy store, and the job ended with $(cat status)"
    fi
    # A build that rebuilds the log may yet lose the race, so it gets more tries.
    [[ $round -lt 4 || $rebuilt -gt 0 ]] || break
done
right "every run ended with 0"
