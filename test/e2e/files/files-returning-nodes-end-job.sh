#!/bin/bash
# The loop of files.md. Round 1 is durable, and round 2 only saved, when both nodes that hold it reboot. The relaunch rightly falls back to round 1.
# The two nodes come back with their disks while the model computes round 2 again.
# Wrong: the next `kedge files save` picks the returned checkpoint, finds that the directory does not go on from it, and is refused. `kedge run` gives up with 70.
# Right (many-nodes-lost.md, "Once a restore has succeeded, the job goes on from it"): the job finishes. With CONTROL=1 the nodes stay away.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 5 --racks 5 --restore-wait 2s --store-rate 500kB/s
cat >model <<'M'
#!/bin/bash -e
mkdir -p restart; day=$(($(cat restart/day 2>/dev/null || echo 0) + 30)); echo $day >restart/day
rm -f restart/field
echo "launch $KEDGE_LAUNCH computes day $day"
case $KEDGE_LAUNCH:$day in
  1:60) until [ -e durable ]; do sleep 0.1; done; head -c 30M /dev/urandom >restart/field ;;
  1:90) touch computing; sleep 600 ;;
  2:60) touch again; until [ -e back ]; do sleep 0.1; done ;;
  *:90) touch restart/finished ;;
esac
M
cat >loop.sh <<'M'
#!/bin/bash -e
at=$(kedge files restore --delete restart)
until [ -e restart/finished ]; do
  ./model
  at=$(kedge files save --after "$at" restart)
done
M
chmod +x model loop.sh
timeout -k 10 300 "$K" run --dir "$T/k" --ranks 1 --spares 4 -- ./loop.sh >log 2>&1 </dev/null & job=$!
is_durable() { "$K" list --store "$T/k/store" --store-only | grep -q durable; }
await is_durable; touch durable
await test -e computing
holders=$(cd k && find node? -size +20M | cut -d/ -f1 | sort -u | xargs)
cluster kill $holders
await test -e again
control || { cluster start $holders; await sh -c "'$K' local exec --dir k -- '$K' restore-plan | grep -q 'step 2'"; }
touch back
is_settled() { grep -q 'does not go on from' log || ! kill -0 $job 2>/dev/null; }
within 300 is_settled
! grep -q 'gave up\|does not go on from' log || wrong "the round's save is refused: $(cat log)"
wait $job; status=$?
cat log
[ "$status $(cat restart/day)" = "0 90" ] || wrong "the status is $status, at day $(cat restart/day): $(tail -n 1 log)"
"$K" local exec --dir k -- "$K" list --json >listed
python3 -c 'import json; all = json.load(open("listed")); assert len([c for c in all if c["step"] == 2 and not c.get("passed_over")]) < 2' ||
  wrong "the job descends from both checkpoints of round 2: $(cat listed)"
right "the job finished"
