#!/bin/bash
# A watched program names its sets by the date, as month-day-year, and passes New Year. From then on each label sorts below the last
# saved one, and Kedge ignores the sets with no word. The job runs unprotected, and exits with 0 with its last set in no checkpoint.
# A {step} that begins again (LAMMPS's reset_timestep, a second phase), a time of day, or years that count down do the same.
# Right (promise 13): exit 0 only if the last set is durable; otherwise end the job, and say why.
# CONTROL=1 writes the dates as year-month-day.
. "$(dirname "$0")/../../lib/lib.sh"
new_store
export KEDGE_SOCKET=$T/own.sock
mkdir job; cd job
cat > ../model.sh <<'M'
for day in 0 1 2 3 4 5 6 7 8 9 10 11; do
  sleep 0.7; label=$(date -ud "2030-12-28 + $day days" +$FORMAT); echo "state of $label" > restart.$label
done
echo "the last set is $label"
M
export FORMAT=%m-%d-%Y; [ -n "$CONTROL" ] && FORMAT=%Y-%m-%d
run() { timeout -k 10 110 "$K" run --store "$T/store" --agent "--dir $T/disk" --watch 'restart.{time}' --start-from none --check 20 -- "$@"; }
run sh ../model.sh >../log 2>&1; rc=$?
cat ../log
[ $rc = 124 ] && exit 2
[ $rc = 70 ] && [ -z "$CONTROL" ] && { echo "RIGHT: the job was ended, with status 70"; exit 0; }
[ $rc = 0 ] || { echo "WRONG: the job failed with status $rc: $(tail -1 ../log)"; exit 1; }
last=$(sed -n 's/^the last set is //p' ../log)
mkdir ../elsewhere; cd ../elsewhere
run sh -c 'echo $KEDGE_RESTORED_SET > ../restored' >../log2 2>&1 || { cat ../log2; exit 2; }
[ "$(cat ../restored)" = "$last" ] && { echo "RIGHT: the last set, $last, is durable"; exit 0; }
echo "WRONG: exit 0 and no warning, but the last set is $last, and the store's newest is $(cat ../restored)"; exit 1
