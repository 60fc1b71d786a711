#!/bin/bash
# Two members of an ensemble, A and B, each have a store and a restart directory, and have each saved three rounds.
# A's script is then run with B's store by mistake. `kedge files save` accepts A's directory as the continuation of B's work,
# because the note beside it has only an ID and a step, and every store counts both from the same start. B's checkpoints are pushed out.
# Right (promise 12, "It must use the same store"; files.md, "It refuses a directory that did not come from the newest checkpoint").
# CONTROL=1 lets B save a fourth round first.
. "$(dirname "$0")/../../lib/lib.sh"
on() { local m=$1; shift; $K local exec --dir $T/cluster$m -- $K "$@"; }
for m in A B; do
  $K local up --dir $T/cluster$m --nodes 2 --racks 2 >/dev/null || exit 2
  mkdir restart$m; at=0
  for round in 1 2 3 $([ -n "$CONTROL" -a $m = B ] && echo 4); do
    echo "member $m, round $round" >restart$m/state; at=$(on $m files save --after "$at" --durable restart$m) || exit 2
  done
done
for round in 4 5 6; do
  echo "member A, round $round" >restartA/state; at=$(on B files save --after "$at" --durable restartA) || break
done
on B files restore newest >/dev/null || exit 2
echo "B's newest checkpoint holds \"$(cat newest/state)\""
grep -q 'member B' newest/state
