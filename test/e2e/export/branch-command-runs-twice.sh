#!/bin/bash
# A user branches from a checkpoint that a rollback has left, by its ID, and runs that `kedge archive` command again, as after an interruption.
# Wrong: the second run exits with 0, but passes the checkpoint over, so the branch starts elsewhere or nowhere.
# Right (archive.md): a later run adds only what is new. With CONTROL=1 the command runs once.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank job/rank
run -- ./rank p10 p20 >log 2>&1 || no_setup "$(cat log)"
first=$(id_of 10) left=$(id_of 20)
op rollback "$first" || no_setup "no rollback"
for ids in "$left" "$first $left"; do
  branch=$T/branch${#ids}
  op archive $ids "$branch" || no_setup "no branch"
  control || op archive $ids "$branch" || wrong "the second run fails"
  run_flags=(--store "$branch" --agent "--dir $branch.disk --restore-wait 1s")
  run --max-failures 1 -- ./rank 30 >log 2>&1
  grep -q 'restored step 20' log || wrong "the branch of $ids does not start from step 20: $(cat log)"
done
right "the branch starts from the checkpoint that was named"
