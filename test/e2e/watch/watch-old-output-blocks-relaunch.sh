#!/bin/bash
# The job's directory still has the output of an earlier trial. The watched program begins that file anew on a first start, as integrate.md's
# `fresh ? "w" : "a"` does, and a rank is killed before the first set is saved. Kedge tries to cut the file back to the trial's bytes,
# finds that it does not begin with them, and gives the job up.
# Right: the job is relaunched, and finishes with each step once. With CONTROL=1 there is no old output.
. "$(dirname "$0")/../../lib/lib.sh" local refusals
refused 'out.txt={step}' --watch 'restart.{step}' --output out.txt
cat >model <<'E'
#!/bin/bash
[ $KEDGE_RESTORED_STEP != 0 ] || : >out.txt
for ((s = KEDGE_RESTORED_STEP + 1; s <= 30; s++)); do
  echo $s >>out.txt
  [ $s != 5 ] || [ $KEDGE_LAUNCH != 1 ] || kill -9 $$
  ((s % 10)) || { sleep 0.3; echo $s >restart.$s; sleep 0.5; }
done
E
chmod +x model
control || echo "a short trial" >out.txt
cluster up --nodes 2 --racks 2
timeout -k 5 110 "$K" run --dir "$T/k" --ranks 1 --watch 'restart.{step}' --start-from none --check 3 --output 'out.txt={step}' -- ./model </dev/null 2>&1 | tee log
status=${PIPESTATUS[0]}
grep -q 'launch 2' log || no_setup "the job was not relaunched"
[ "$status" = 0 ] && seq 30 | cmp -s - out.txt && right "each step once"
wrong "status $status after one crash"
