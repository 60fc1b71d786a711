#!/bin/bash
# A job of 16 ranks has ended, and its agents with it. The operator gives an export and a rollback under `kedge run`, as Kedge's errors advise for a command that needs agents.
# Wrong: each command is started once for each rank of the checkpoints. The copies refuse or replace each other, are relaunched, and end with status 70.
# The export may be left unfinished, and the job is rolled back many times.
# Right: each command runs once, and the status is 0.
# With CONTROL=1 the job has one rank.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
export KB=64
ranks=16; control && ranks=1
run --ranks $ranks -- ../rank p10 20 30 >log 2>&1 || no_setup "the job fails: $(tail -n 3 log)"
run -- "$K" export out >log 2>&1; exported=$?
tail -n 2 log
run -- "$K" rollback --step 10 >log 2>&1; rolled=$?
tail -n 2 log; op list
copies=$(ask list "sum(c['step'] == 10 for c in j) - 1")
[ "$exported $rolled $copies" = "0 0 1" ] ||
  wrong "the export gave $exported. The rollback gave $rolled, and was committed $copies times"
right "each command ran once"
