#!/bin/bash
# A new watched job has its sets on the nodes' own disks. Its input, the set of step 100, is put there before the run. A node dies before
# the first checkpoint, and a spare, which has no input, takes its rank.
# Wrong: the first launch was given set 100. The second is told that there is no set, so all ranks start cold, and the job ends with 0
# and a wrong result. Kedge even says that it takes the files with the label 100 for the input.
# Right (a fault "never costs a right answer"): the right result, or an error. With CONTROL=1 a rank dies, and no node.
. "$(dirname "$0")/../../lib/lib.sh" hosts
mkdir ../local ../local-h{1,2,3,4}
mv ../shell ../plain-shell
cat >../shell <<'M'
exec unshare -m bash -c 'mount --bind "$T/local-$1" "$T/local" && exec bash "$T/plain-shell" "$@"' _ "$@"
M
cat >../model.sh <<'M'
step=$KEDGE_RESTORED_STEP state=1000
[ $step = 0 ] || read -r state <$T/local/restart.$step.$KEDGE_RANK
if [ $KEDGE_LAUNCH = 1 ]; then
  touch ../started.$KEDGE_RANK
  [ -n "$CONTROL" ] || sleep 200
  exit 1
fi
for next in 1000 2000; do
  state=$((state + next - step)) step=$next
  echo $state >$T/local/restart.$step.$KEDGE_RANK
done
echo $state >result.$KEDGE_RANK
M
echo 5100 | tee ../local-h1/restart.100.0 >../local-h2/restart.100.1
run --watch "$T/local/restart.{step}.{rank}" --start-from 100 -- sh -e ../model.sh >../log 2>&1 & job=$!
await test -e ../started.1
control || echo FROZEN >"$G/h2/freezer.state"
wait $job; status=$?; cat ../log
[ $status != 124 ] || no_setup "timed out"
results=$(cat result.* | xargs)
[ $status != 0 ] && [ -z "$results" ] && right "the job was stopped, with status $status"
[ "$results" = "7000 7000" ] && right "the job went on from its input"
wrong "status $status, and the ranks' results are $results, not 7000"
