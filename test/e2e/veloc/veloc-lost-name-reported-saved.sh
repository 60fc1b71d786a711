#!/bin/bash
# A coupled VeloC program ends with checkpoints of "ocean" 20 and "ice" 20, then VELOC_Checkpoint_wait and VELOC_Finalize(1).
# Just after the ocean's call has returned, one node pauses for longer than --attempt-deadline, so ocean 20 is skipped. Ice 20 is saved,
# and carries ocean 10. Every call returns success on every rank, and the job exits with 0, but ocean 20 exists nowhere.
# Right (wait and Finalize mean saved, and every name's latest version is carried): ocean 20 is saved, or some call fails.
# CONTROL=1 leaves the pause out.
# Writes about 7 GB.
. "$(dirname "$0")/../../lib/lib.sh" connector
build veloc_last_pair.c
cluster up --nodes 5 --racks 5 -- --attempt-deadline 2s
node=node2; on kedge status | grep -q 'leader node2' && node=node0 # the ranks are on these two
job >$T/said & run=$!
for _ in $(seq 60000); do [ -e called ] && break; sleep 0.002; done
[ -e called ] || { cat $T/said; exit 2; }
if [ -z "$CONTROL" ]; then $K local freeze --dir $C $node >/dev/null; sleep 12; $K local thaw --dir $C $node >/dev/null; sleep 2; fi
touch go; wait $run; rc=$?; cut -c1-250 $T/said
versions=$(job look | tail -1)
echo "the job exited with $rc; $(grep '^every call' $T/said || echo 'a call failed'); the job has $versions"
[ $rc = 0 -a "$versions" = "ocean 20 and ice 20" ] || [ $rc = 3 -a -z "$CONTROL" ] # the program aborts with 3 if a call fails
