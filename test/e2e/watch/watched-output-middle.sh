#!/bin/bash
# A watched job appends 64 kB records, which are mostly zeros, as a masked field is. Between two runs, another experiment's file takes
# the output's name. It differs only inside the records. The restore takes it for the job's own, and the job appends to it.
# Right (docs/integrate.md, to which --output refers: "the restore leaves that alone and fails"). CONTROL=1: the file is the job's own.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
record() { echo "# $2"; head -c 32768 /dev/zero; echo "$1 step $2"; head -c 32768 /dev/zero; echo; }
if [ "$1" = other ]; then for s in 1 2 3 4; do record B $s; done; exit; fi
for s in $(seq $((KEDGE_RESTORED_STEP + 1)) "$1"); do record A "$s" >>history; sleep 0.5; echo "$s" >"r.$s"; sleep 0.5; done
M
job() { run --watch 'r.{step}' --start-from none --check 2 --output 'history=# {step}' -- sh ../model.sh "$1" >../log 2>&1 </dev/null; rc=$?; cat ../log; }
job 2; [ $rc = 0 ] || no_setup "the first run ended with $rc"
[ "${CONTROL:-}" = 1 ] || { sh ../model.sh other >../other; rm history; cp ../other history; }
job 3
now=$(tr -d '\0' <history | grep -v '#' | xargs)
[ $rc = 124 ] && no_setup "timed out"
[ "$rc $now" = "0 A step 1 A step 2 A step 3" ] && right "the job went on with its own output"
[ $rc != 0 ] && cmp -s history ../other && right "the restore failed, and left the file alone"
wrong "status $rc, and the output has: $now"
