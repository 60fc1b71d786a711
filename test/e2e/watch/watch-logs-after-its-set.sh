#!/bin/bash
# A watched program writes its restart file and then logs that same step.
# A restore cuts the step's line off, the program goes on with the next step, and the job exits with 0 and lacks a step.
# Right: each step once. With CONTROL=1 it logs before the set.
. "$(dirname "$0")/../../lib/lib.sh" local refusals
refused 'out.txt={step}' --watch 'restart.{step}' --output out.txt
cat >model <<'E'
#!/bin/bash
for ((s = KEDGE_RESTORED_STEP + 1; s <= 30; s++)); do
  [ $1 = after ] || echo $s >>out.txt
  ((s % 10)) || { sleep 0.3; echo $s >restart.$s; sleep 0.3; }
  [ $1 = before ] || echo $s >>out.txt
  if [ $s = 25 ] && [ $KEDGE_LAUNCH = 1 ]; then
    : >restart.30
    until kedge list | grep -Eq '^[0-9]+ +10 '; do sleep 0.2; done
    exit 1
  fi
done
E
chmod +x model
order=after; control && order=before
cluster up --nodes 2 --racks 2
timeout -k 5 110 "$K" run --dir "$T/k" --ranks 1 --watch 'restart.{step}' --start-from none --check 'test -s "$1"' --output 'out.txt={step}' -- ./model $order </dev/null 2>&1 | tee log
status=${PIPESTATUS[0]}
grep -q 'launch 2' log || no_setup "the job was not relaunched"
[ "$status" = 0 ] && seq 30 | cmp -s - out.txt && right "each step once"
wrong "status $status, and the output lacks step $(seq 30 | grep -vxFf out.txt | xargs)"
