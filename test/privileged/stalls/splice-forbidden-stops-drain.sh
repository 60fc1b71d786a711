#!/bin/bash
# The agents run in a container that forbids splice, but not vmsplice. The store is a bucket behind plain HTTP, copies take the plain wire, and a shard has 40 MB.
# Wrong: every copy and upload fails, and the checkpoint never becomes durable.
# Right: its bytes are copied instead. With CONTROL=1 nothing is forbidden.
. "$(dirname "$0")/../../lib/lib.sh" agents minio
start_minio
build "$HERE/no-splice.c" no-splice
control || as=("$T/no-splice")
for n in 0 1; do agent n$n r$n A --nodes 2 --wire plain; done
as=(); up 2
KB=40000 play first n0 1 durable
said first "saved step 1" && ! grep -q 'splice\|not permitted' n?.log || wrong "$(cat first n?.log)"
[ "$(steps durable)" = 1 ] || wrong "$(ask status "j.get('store_error')")"
op verify || wrong "the checkpoint is damaged"
right "the checkpoint is durable"
