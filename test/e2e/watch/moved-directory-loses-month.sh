#!/bin/bash
# A watched model appends to a file for each month in `history`. At each month's end, its script packs that directory, removes it and makes a new one, as FMS's scripts do.
# It crashes just after the first month's end, when the last saved set is from the middle of that month.
# Wrong: the spare goes with the packed directory, and the restore takes the output for one that the user has moved away, and begins it anew. The resumed script packs
# the month again, over the whole archive. The job ends with 0, and the saved rows are nowhere.
# Right (promise 14: "even if the program has since emptied, renamed or packed it"): every row. With CONTROL=1 the script removes only the files.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'M'
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 20); do
  mkdir -p history; month=$(((step + 9) / 10))
  echo "$step row" >>history/ocean.$month.txt
  [ $((step % 4)) != 0 ] || { echo $step >restart.$step; touch done.$step; }
  [ $KEDGE_LAUNCH$step != 19 ] || sh ../await 8
  [ $KEDGE_LAUNCH$step != 217 ] || sh ../await 16
  if [ $((step % 10)) = 0 ]; then
    tar -hcf month.$month.tar history/*.txt
    if [ -n "$CONTROL" ]; then rm history/*.txt; else rm -r history; fi
  fi
  [ $KEDGE_LAUNCH$step != 111 ] || exit 1
  until [ $((step % 10)) != 1 ] || find /proc/[0-9]*/fd -lname "$PWD/history/ocean.$month.txt" 2>/dev/null | grep -q .; do sleep 0.05; done # a month is longer than a listing
done
M
run --watch 'restart.{step}' --done 'done.{step}' --start-from none --check 'test -s "$1"' --output 'history/ocean.*.txt={step} ' \
  --output-series 'history/ocean.*.txt' -- sh -e ../model.sh >../log 2>&1; status=$?
cat ../log
[ $status != 124 ] && grep -q '(step 8), taken' ../log || no_setup "no resume from step 8"
[ $status = 0 ] || wrong "the job was stopped, with status $status"
rows=$(for month in month.?.tar; do tar -xOf $month; done | cut -d' ' -f1 | xargs)
[ "$rows" != "$(seq 20 | xargs)" ] || right "both months have their rows"
wrong "status 0, and the archives have the steps $rows; files that have the row of step 1: $(grep -rlx '1 row' . | wc -l)"
