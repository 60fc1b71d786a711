#!/bin/bash
# The twin of watch-logs-after-its-set: the same numbers are written in the same order, in both launches, but here the restore must cut the line "10".
# The program logs the number of each particle that it loses, before that step's set, and at its end the number of steps. Its runs are not reproducible:
# only the first launch loses particle 10, in step 11. With CONTROL=1 neither does.
# Right: the output has nothing of the steps that were taken back.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model <<'M'
#!/bin/bash
for ((s = KEDGE_RESTORED_STEP + 1; s <= 30; s++)); do
  case $s in 10 | 20 | 30) lost= ;; 21) lost="20 21" ;; *) lost=$s ;; esac
  [ $s$KEDGE_LAUNCH$1 != 111chance ] || lost="10 11"
  for particle in $lost; do echo $particle in $s >>out.txt; done
  ((s % 10)) || { sleep 0.3; echo $s >restart.$s; sleep 0.3; }
  if [ $s = 25 ] && [ $KEDGE_LAUNCH = 1 ]; then
    : >restart.30
    until kedge list | grep -Eq '^[0-9]+ +10 '; do sleep 0.2; done
    exit 1
  fi
done
echo 30 in 30 >>out.txt
M
chmod +x model
by=chance; control && by=
cluster up --nodes 2 --racks 2
timeout -k 5 110 "$K" run --dir "$T/k" --ranks 1 --watch 'restart.{step}' --start-from none --check 'test -s "$1"' --output 'out.txt=* in {step}' -- ./model $by </dev/null 2>&1 | tee log
status=${PIPESTATUS[0]}
grep -q 'launch 2' log || no_setup "the job was not relaunched"
[ "$status" = 0 ] && seq 30 | grep -vx 10 | cmp -s - <(cut -d' ' -f1 out.txt) && right "the particle that was not lost is not logged"
wrong "status $status, and the output has $(xargs <out.txt)"
