#!/bin/bash
# One user runs two watched jobs on one machine, each in its own directory with its own store. Each directory has a file of settings
# with `export KEDGE_STORE=checkpoints`, which both the user's shell and the job's script read.
# Wrong: the second job's watcher reads that relative name in its own directory, takes the first job's program for its own leftover, and kills it.
# Right (promise 10): the first job's program is launched once, and finishes. With CONTROL=1 the setting is $PWD/checkpoints.
. "$(dirname "$0")/../../lib/lib.sh"
store=checkpoints; control && store='$PWD/checkpoints'
for case in a b; do
  mkdir $case; new_store "$T/$case/checkpoints"
  echo "export KEDGE_STORE=$store" >$case/settings
  cat >$case/job <<'END'
. ./settings
echo launched >>launches
sh -c 'until [ -e go ]; do sleep 0.1; done; for step in 1 2 3; do echo state >r.$step; done'
END
done
job() { (cd "$1" && . ./settings && timeout -k 5 100 "$K" run --agent "--dir $T/disk --socket $T/$1.sock" --watch 'r.{step}' --start-from none --check 6 -- sh -e job </dev/null >log 2>&1); }
job a & first=$!
await test -e a/launches
touch b/go; job b || no_setup "the second job: $(cat b/log)"
touch a/go; wait $first; status=$?
cat a/log
[ $status = 0 ] && [ "$(wc -l <a/launches)" = 1 ] && right "the jobs stayed apart"
wrong "the start of job b killed the program of job a: $(grep -m1 'ended' a/log)"
