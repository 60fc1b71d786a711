#!/bin/bash
# The store turns read-only, and `kedge pin` of durable step 10 times out with "may yet do so". The operator checks: `kedge list` shows step 10 as
# durable and pinned, and `kedge drain --wait` gives 0. The allocation ends, the store is mended, and the job goes on, on the same nodes and disks.
# Wrong: the pin was only in the leader's memory. Retention deletes step 10, with no word.
# Right (promises 8 and 13): a checkpoint that is listed as pinned stays, or it is not listed as pinned.
# CONTROL=1 leaves the store writable.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
for n in 0 1 2; do agent n$n r$n A --nodes 3; done; up 3
play first "n0 n1 n2" 10 durable 20 durable || no_setup "$(cat first)"
op drain --wait || no_setup "no drain"
id=$(id_of 10)
at_exit 'umount -l "$S"'
control || mount --bind -o ro "$S" "$S" || no_setup "no mount"
op pin "$id" --note spin-up --timeout 5s; echo "kedge pin gives $?"
op list
shown=$(ask list "[c['pinned'] for c in j if c['id'] == $id] == [True]")
op drain --wait --timeout 10s; drained=$?
stop n0 n1 n2
control || await umount "$S"
[ "$shown" = True ] || right "the pin was not shown"
for n in 0 1 2; do agent n$n r$n B --nodes 3; done; up 3
play second "n0 n1 n2" 30 durable 40 durable || no_setup "$(cat second)"
op list
holds list "[c['pinned'] for c in j if c['id'] == $id] == [True]" ||
  wrong "step 10 was listed as durable and pinned, drain --wait gave $drained, and now only steps $(steps durable) are left"
right "the pin stands"
