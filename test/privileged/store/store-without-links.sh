#!/bin/bash
# An imitation of DAOS's dfuse has no hard links, and honours RENAME_NOREPLACE. Another file system has none either, and ignores that flag.
# Right: the first serves as a store, and of two clients that make one name at once, just one succeeds. The second is refused.
# CONTROL=1: the first has links.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts site
control || export NO_LINK=38
export NOREPLACE=1 SUBTYPE=daos
view mount; view second; S=$T/mount/store
need run; build_rank
run -- ../rank p1 2 >log 2>&1 && run -- ../rank 3 >>log 2>&1 && grep -q 'restored step 2' log || wrong "$(cat log)"
op verify --store-only || wrong "the checkpoints do not verify"
op doctor --diskless --sample 4MiB --json | grep -q 'balanced mode' || wrong "doctor does not name DAOS's settings"

for round in $(seq 30); do
  "$K" init "$T/mount/$round" >one 2>&1 & one=$!
  "$K" init "$T/second/$round" >other 2>&1; other=$?
  wait $one; one=$?
  (((one == 0) != (other == 0))) || wrong "the two clients' inits gave $one and $other: $(cat one other)"
done

NO_LINK=38 NOREPLACE=2 SUBTYPE=other view lax
! "$K" init "$T/lax/new" >log 2>&1 && grep -q 'hard link' log || wrong "a file system that ignores the flag is taken: $(cat log)"
right "only the exclusive rename is taken in place of links"
