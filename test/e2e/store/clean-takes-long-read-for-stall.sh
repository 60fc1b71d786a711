#!/bin/bash
# A finished job has --clean, which reads the store's files back before it frees the disks. The store is slow but steady, so each file takes 12 s, as its drain did.
# Wrong: only whole files count as progress, so after --node-wait `kedge run` says "its drain made no progress", and frees nothing.
# Right (--clean): the disks are freed. With CONTROL=1 the store is ten times as fast.
# Takes about 30 s.
. "$(dirname "$0")/../../lib/lib.sh" local
build_rank
cluster up --nodes 2 --racks 2 --store-rate "$(control && echo 28MB/s || echo 2800kB/s)"
KB=16384 "$K" run --dir "$T/k" --clean --node-wait 4s -- "$T/rank" 1 >log 2>&1; status=$?
cat log
grep -q 'is durable' log || no_setup "the drain failed"
has_copies() { find "$T"/k/node? -name '*.bundle' | grep -q .; }
has_copies && wrong "status $status, and the nodes keep their copies: $(grep 'not freed' log)"
right "the disks were freed"
