#!/bin/bash
# A hook is tried out on a local cluster, with `kedge run --dir`.
# Wrong: $KEDGE_STORE and the event's `store` are empty, so a hook that calls `kedge` fails with "no store".
# Right (notify.md): they name the store. With CONTROL=1 the job is given --store, and has an agent of its own.
. "$(dirname "$0")/../../lib/lib.sh" local
build_rank
if control; then
  S=$T/store; new_store; where=(--store "$S" --agent "--dir $T/disk --socket $T/own.sock")
else
  cluster up --nodes 2 --racks 2; where=(--dir "$T/k")
fi
timeout 100 "$K" run "${where[@]}" --notify 'cat >event; echo "$KEDGE_STORE" >named' -- ./rank p10 >log 2>&1 || no_setup "$(cat log)"
[ "$(S=$(<named) steps durable)" = 10 ] && grep -q '"store":"[^"]' event || wrong "KEDGE_STORE is '$(<named)', and the event has $(grep -o '"store":"[^"]*"' event)"
right "the hook is told the store"
