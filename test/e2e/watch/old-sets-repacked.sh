#!/bin/bash
# When its model has finished, a job script packs the older sets anew under the same names, as nccopy -d or h5repack do, and leaves the last.
# Kedge takes them for later sets and ends with 70, although the last set is durable. Release 0.3.0 exited with 0.
# Right: status 0. CONTROL=1 gives the packed files other names.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 6); do sleep 0.3; mkdir set.$step; echo "step $step" > set.$step/state; done
sh ../await "[45]" && touch ../saved
sleep 0.3
for old in set.[123]; do gzip < $old/state > $old/packed; [ -n "$CONTROL" ] || mv $old/packed $old/state; done
M
job() { run --watch 'set.{step}' --start-from none --check 7 -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log; }
job
[ -e ../saved ] || no_setup "no set was saved"
[ $rc = 0 ] && right "the job finished"
wrong "the job ends with status $rc"
