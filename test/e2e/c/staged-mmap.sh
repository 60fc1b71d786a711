#!/bin/bash
# A rank writes its restart file through a shared mapping, as numpy.memmap does, closes the descriptor and checkpoints. It then changes
# the mapped array. On tmpfs that changes no modification time, so Kedge saves bytes from after the call, and calls that saved.
# Right (promise 3; a checkpoint is skipped "if a file changes after the call"): the bytes at the call, or a skip.
# A file that is still mapped but does not change must be saved.
# CONTROL=1: nothing is written after the call.
. "$(dirname "$0")/../../lib/lib.sh" local
export KEDGE_SOCKET=$T/own.sock
build staged-overwrite.c staged-overwrite; 
cluster up --nodes 2 --racks 2
rank() { KEDGE_RUN=$SRANDOM KEDGE_RANK=0 KEDGE_SIZE=1 timeout 110 "$K" local exec --dir "$T/k" -- ./staged-overwrite "$1" || no_setup "the rank failed"; }
told=$(rank held); [ "$told; $(rank check)" = "saved; restored A" ] || wrong "a file that is still mapped, and does not change, was not saved: $told"
for try in $(seq 10); do
  told=$(rank $([ -n "$CONTROL" ] && echo none || echo mmap)); got=$(rank check); echo "$told; $got"
  [[ $told$got = *"COULD NOT"* ]] && no_setup "$told $got"
  [ "$got" = "restored B" ] && wrong "try $try: the file held only A at the checkpoint call; it was reported saved, and the restored file ends in B"
  [ "$got" = "restored A" ] || wrong "try $try: $got"
done
right "in 10 tries, no restore gave bytes that were written after the call"
