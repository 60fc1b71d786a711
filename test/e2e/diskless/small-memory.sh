#!/bin/bash
# Diskless nodes in one rack have a --memory of 2.65 times their state, which does not compress.
# Wrong: the first checkpoint is refused, for replicas that one domain does not need.
# Right: three checkpoints become durable.
. "$(dirname "$0")/../../lib/lib.sh" local
build_rank
cluster up --nodes 2 --racks 1 --diskless --keep 1 --memory 265MB
KB=97656 "$K" run --dir "$T/k" --max-failures 1 -- ./rank 1 durable 2 durable 3 durable </dev/null || wrong "the job failed"
right "it saved through the store"
