#!/bin/bash
# Two jobs with stores of their own run the manual's loop in turn, in one directory, as on a node's disk. The second finds the first's result and its mark of the end.
# Right (promise 9): the second job stops, or computes its own result. CONTROL=1 has it clear the directory and copy its input in.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >loop.sh <<'END'
mkdir -p d; [ -z "$CONTROL" ] || rm -f d/*
echo "$1" >d/input
at=$(kedge files restore --delete d) || exit
until [ -e d/finished ]; do cp d/input d/result; touch d/finished; at=$(kedge files save --after "$at" d) || exit; done
END
cluster up --nodes 2 --racks 2
on sh loop.sh first || no_setup "the first job failed"
cluster down
# The second job's cluster, and so its store, is in another directory.
first=$T T=$T/second; mkdir "$T"
cluster up --nodes 2 --racks 2
if ! on sh loop.sh second >log 2>&1; then
  ! control && grep -q -e --as-is log || wrong "$(cat log)"
  on kedge files restore --as-is d && on kedge files restore d || wrong "--as-is does not accept the directory"
  right "$(cat log)"
fi
[ "$(cat d/result)" = second ] && right "the second job has its own result"
wrong "the second job exited with 0, and its result is that of the $(cat d/result)"
