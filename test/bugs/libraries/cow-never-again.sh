#!/bin/bash
# docs/snapshots.md says that a checkpoint is skipped "if a guarded region is freed". With KEDGE_SNAPSHOT=cow, every later
# checkpoint of the run then fails too, required ones included, so the run's remaining work cannot be saved. Needs /dev/userfaultfd.
# Right (C18): that one checkpoint is skipped. CONTROL=1 protects the new array before it frees the old.
# shellcheck source=/dev/null
. "$(dirname "$0")/lib.sh"
how=free-first; control && how=protect-first
build cc cow-never-again.c -lkedge
cluster up --nodes 2 --racks 2
KEDGE_SNAPSHOT=cow on ./model $how >log 2>&1 || broken "$(cat log)"
cat log
control || grep -q '^step 2: 2' log || broken "the copy had finished before the free"
grep -q '^step 5: saved' log && right "later checkpoints were saved"
wrong "no checkpoint was saved after the one that was skipped"
