#!/bin/bash
# A rank stages its restart file, checkpoints, and at once overwrites a part through a descriptor that is still open. Both writes fall in
# one tick of the file system's clock, so Kedge sees no change and saves bytes from after the call. KEDGE_STAGING is a ramfs here, which has
# the coarse timestamps that tmpfs has before Linux 6.13.
# Right (promise 3; a checkpoint is skipped "if a file changes after the call"): the bytes at the call, or a skip.
# A file that is still open but does not change must be saved.
# CONTROL=1: nothing is written after the call.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts local
export KEDGE_SOCKET=$T/own.sock
build staged-overwrite.c staged-overwrite; mkdir staging; mount -t ramfs ram staging || no_setup "no ramfs"; export KEDGE_STAGING=$T/staging; at_exit 'umount -l "$T/staging"'
cluster up --nodes 2 --racks 2
rank() { KEDGE_RUN=$SRANDOM KEDGE_RANK=0 KEDGE_SIZE=1 timeout 110 "$K" local exec --dir "$T/k" -- ./staged-overwrite "$1" || no_setup "the rank failed"; }
told=$(rank none); [ "$told; $(rank check)" = "saved; restored A" ] || wrong "a file that is still open, and does not change, was not saved: $told"
for try in $(seq 60); do
  told=$(rank $([ -n "$CONTROL" ] && echo none || echo write)); got=$(rank check); echo "$told; $got"
  [[ $told$got = *"COULD NOT"* ]] && no_setup "$told $got"
  [ "$got" = "restored B" ] && wrong "try $try: the file held only A at the checkpoint call; it was reported saved, and the restored file ends in B"
  [ "$got" = "restored A" ] || wrong "try $try: $got"
done
right "in 60 tries, no restore gave bytes that were written after the call"
