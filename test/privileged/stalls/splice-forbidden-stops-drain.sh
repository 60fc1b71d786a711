#!/bin/bash
# The agents run in a container that forbids splice, but not vmsplice. The store is a bucket behind plain HTTP, and a shard has 40 MB.
# Wrong: every upload fails, and the checkpoint never becomes durable.
# Right: its bytes are copied instead. With CONTROL=1 nothing is forbidden.
. "$(dirname "$0")/../../lib/lib.sh" agents minio
start_minio
build "$HERE/no-splice.c" no-splice
control || as=("$T/no-splice")
for n in 0 1; do agent n$n r$n A --nodes 2; done
as=(); up 2
KB=40000 play first n0 1 durable
said first "saved step 1" || no_setup "$(cat first)"
[ "$(steps durable)" = 1 ] || wrong "$(ask status "j.get('store_error')")"
op verify || wrong "the checkpoint is damaged"
right "the checkpoint is durable"
