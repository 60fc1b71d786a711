#!/bin/bash
# A store is backed up with rsync, and later again into the same copy while the job runs. The link is slow, so the job deletes steps 30 and 40 when only their manifests
# and first bundles have been copied. The copy still has steps 10 and 20 whole, from the first pass.
# Wrong: nothing refuses the copy. `list` calls 30 and 40 durable, `recover` finds nothing to do, and agents delete the newest WHOLE checkpoint. The job cannot resume.
# Right (operate.md, "After a backup is put back"): the copy is refused with nothing deleted, and after `kedge recover` the job resumes from step 20.
# With CONTROL=1 the job saves nothing during the second pass.
. "$(dirname "$0")/../../lib/lib.sh" agents
packages rsync
export KB=1024; copy=$T/copy
for i in 0 1 2; do agent n$i r$i A --nodes 3; done; up 3
launch said "n0 n1 n2" 10 durable 20 durable touch$T/at20 await$T/go30 30 durable 40 durable touch$T/at40 await$T/go50 50 durable await$T/go60 60 durable
within 120 test -e $T/at20 || no_setup "the job"; sleep 1
rsync -a $S/ $copy/; touch $T/go30
within 120 test -e $T/at40 || no_setup "the job"; sleep 1
rsync -a --bwlimit=700 $S/ $copy/ 2>/dev/null & pass=$!
copying() { ls -A $copy/checkpoints/$(saved_id said $1)-*/00 2>/dev/null | grep -q bundle; }
[ -n "$CONTROL" ] || { within 120 copying 30 && touch $T/go50 && within 120 copying 40 && touch $T/go60; } || no_setup "rsync"
wait $pass; echo "rsync exited with $?"; touch $T/go50 $T/go60; ended; stop n0 n1 n2
S=$copy; bundles() { find $copy/checkpoints/$(saved_id said 20)-* -name '*.bundle' 2>/dev/null | wc -l; }
op list --timeout 15s; op recover --timeout 15s; before=$(bundles)
for i in 0 1 2; do agent m$i r$i B --nodes 3; done; up 3
play again "m0 m1 m2"; grep '^rank 0' $T/again | cut -c1-300; sleep 3; ls $copy/checkpoints
echo "the copy had $before bundles of step 20, and now has $(bundles); after recover, the job restored step '$(restored again)'"
[ "$(restored again)" = 20 -o "$(restored again)" = 40 ] || exit 1
