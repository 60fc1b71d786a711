#!/bin/bash
# A running job's step 10 is durable. Its file is purged from a store that takes no new ones, and Kedge notices: `kedge list` calls it saved.
# Wrong: kedge_status goes on telling the program that step 10 is durable.
# Right (promise 2): a checkpoint whose file is found missing stops being called durable.
# CONTROL=1 leaves the purge out.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
build tell.c
for n in 0 1; do agent n$n r$n A --nodes 2; done; up 2
as_rank 0 1 first ./model 10 noticed >first &
model=$!
await test -e ready
mkdir behind
mount --bind --make-private "$S/checkpoints" behind && mount --bind -o ro "$S/checkpoints" "$S/checkpoints" || no_setup "no mount"
at_exit 'umount -l "$S/checkpoints" "$T/behind"'
if ! control; then
  rm behind/*/*/*.bundle || no_setup "nothing was purged"
  await holds list "[c['state'] for c in j] == ['saved']"
fi
touch noticed
wait "$model" || no_setup "$(cat first)"
cat first; op list
[ "$(steps durable)" = 10 ] || ! grep -q 'status calls step 10' first || wrong "kedge list calls step 10 only saved, and kedge_status still calls it durable"
right "kedge_status agrees with kedge list"
