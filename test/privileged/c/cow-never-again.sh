#!/bin/bash
# docs/reference/snapshots.md says that a checkpoint is skipped "if a guarded region is freed". With KEDGE_SNAPSHOT=cow, every later
# checkpoint of the run then fails too, required ones included, so the run's remaining work cannot be saved. Needs /dev/userfaultfd.
# Right: that one checkpoint is skipped. CONTROL=1 protects the new array before it frees the old.
. "$(dirname "$0")/../../lib/lib.sh" local
how=free-first; control && how=protect-first
build cow-never-again.c
cluster up --nodes 2 --racks 2
KEDGE_SNAPSHOT=cow on ./model $how >log 2>&1 || no_setup "$(cat log)"
cat log
control || grep -q '^step 2: 2' log || no_setup "the copy had finished before the free"
grep -q '^step 5: saved' log && right "later checkpoints were saved"
wrong "no checkpoint was saved after the one that was skipped"
