#!/bin/bash
# A job runs under `kedge run`. Its store is moved away, and `kedge init` makes a new one in that place. The job then fails, and `kedge run` gives up.
# Right (faults.md, "When the store is down"): nothing is written in the new store.
. "$(dirname "$0")/../../lib/lib.sh" pair
pair_up || no_setup "no agents"
"$K" run --dir "$T/k" --ranks 1 --max-failures 2 -- sh -c "[ -e moved ] || ./rank 10 durable touchready awaitmoved; exit 1" >log 2>&1 & run=$!
await test -e ready
mv "$S" away; new_store; touch moved
await grep -q 'launch 2' log
written() { find "$S" -type f ! -name 000000000000 | grep .; }
! within 6 written || wrong "the old job has written in the new store"
kill $run 2>/dev/null
right "the new store is untouched"
