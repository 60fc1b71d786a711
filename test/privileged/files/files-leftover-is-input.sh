#!/bin/bash
# Two jobs with stores of their own run the manual's loop, one after the other, in one directory, as they do on a node's disk.
# The first fails for good in its second round, after its model has rewritten the state.
# Wrong: the second job takes that state for its input, and ends with 0 and a result that comes from the first job's.
# Right: its own result, or a refusal with nothing saved. With CONTROL=1 the first fails before it rewrites the state.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../loop.sh <<'M'
at=$(kedge files restore --delete restart)
mkdir -p restart
for round in 1 2; do
  state=$(cat restart/state 2>/dev/null || echo 0)
  [ "$1.$round.$CONTROL" != 1000.2.1 ]
  echo $((state + $1)) >restart/state
  [ "$1.$round" != 1000.2 ]
  at=$(kedge files save --after "$at" restart)
done
M
run --max-failures 1 --no-retry 1 -- bash -e ../loop.sh 1000
[ -n "$(steps durable)" ] || no_setup "the first job saved nothing"
S=$T/second; new_store; run_flags=(--store "$S" --agent "--dir $T/second-disk")
run --max-failures 1 -- bash -e ../loop.sh 1; status=$?
[ $status != 124 ] || no_setup "timed out"
[ $status = 0 ] && [ "$(cat restart/state)" = 2 ] && right "the result is its own"
[ $status != 0 ] && [ -z "$(steps durable)" ] && right "refused, with nothing saved"
wrong "status $status, and the second job's result is $(cat restart/state), not 2"
