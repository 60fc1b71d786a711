#!/bin/bash
# A watched program logs its initial state and writes a set at step 0. Its script starts afresh when KEDGE_RESTORED_STEP is 0, as run.md
# and the LAMMPS recipe have it. After a crash in the second interval, Kedge restores the set 0, keeps the output up to it, and gives 0, as at first.
# The job exits with 0, and the output has step 0 twice.
# Right: each step once. With CONTROL=1 there is no set at step 0.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model <<'E'
#!/bin/bash
for ((s = KEDGE_RESTORED_STEP ? KEDGE_RESTORED_STEP + 1 : 0; s <= 30; s++)); do
  echo $s >>out.txt
  ((s % 10 || s < $1)) && continue
  sleep 0.3; printf '%9d\n' $s >restart.$s; sleep 0.5
  if [ $s = $(($1 + 10)) ] && [ $KEDGE_LAUNCH = 1 ]; then
    until kedge list | grep -Eq "^[0-9]+ +$1 " || grep -q "set $1 is not saved" log; do sleep 0.2; done
    exit 1
  fi
done
E
chmod +x model
first=0; control && first=10
cluster up --nodes 2 --racks 2
timeout -k 5 110 "$K" run --dir "$T/k" --ranks 1 --watch 'restart.{step}' --start-from none --check 'test -s "$1"' --output 'out.txt={step}' -- ./model $first </dev/null 2>&1 | tee log
status=${PIPESTATUS[0]}
grep -q 'launch 2' log || no_setup "the job was not relaunched"
[ "$status" = 0 ] && seq 0 30 | cmp -s - out.txt && right "each step once"
wrong "status $status, and the output begins with $(head -3 out.txt | xargs)"
