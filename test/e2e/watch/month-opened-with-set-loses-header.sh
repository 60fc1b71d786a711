#!/bin/bash
# At each month's end a model writes its restart, begins the next month's file with a header, and only then makes its --done file. A resumed run appends to that file.
# The campaign has two legs, and nothing fails. A second campaign has no --done, and a third has one leg, and fails on day 7.
# Wrong: the file counts as made after the set, though it was there at the set's --done file. The second leg's restore moves it away, and the month has no header, with status 0.
# Right (promise 14): the files of an unbroken run. With CONTROL=1 the file is begun just before the restart.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'M'
begin() { echo "# day heat" >hist.$1.txt; sleep 0.1; }
[ $KEDGE_RESTORED_STEP != 0 ] || begin 1
for day in $(seq $((KEDGE_RESTORED_STEP + 1)) $1); do
  echo "$day row" >>hist.$(((day + 2) / 3)).txt
  if [ $day = 7 ] && [ -e ../fail ]; then rm ../fail; sh ../await 6; exit 1; fi
  [ $((day % 3)) = 0 ] || continue
  [ -z "$CONTROL" ] || begin $((day / 3 + 1))
  echo state >restart.$day; sleep 0.1
  [ -n "$CONTROL" ] || begin $((day / 3 + 1))
  touch done.$day
done
M
leg() { run --watch 'restart.{step}' "${marker[@]}" --start-from none --check 6 --output 'hist.*.txt={step} ' --output-flushed -- sh ../model.sh $1; }
for campaign in marked unmarked failing; do
  marker=(--done 'done.{step}')
  case $campaign in unmarked) marker=() ;; failing) touch ../fail ;; esac
  [ $campaign = failing ] || leg 6 || no_setup "the first leg"
  leg 12 || wrong "the second leg failed"
  [ "$(xargs <hist.3.txt)" = "# day heat 7 row 8 row 9 row" ] || faults+="$campaign: status 0, and hist.3.txt is: $(xargs <hist.3.txt); "
  rm -rf ./* ./.kedge-* ./.hist* "$S" "$T/disk"; new_store
done
[ -z "$faults" ] || wrong "$faults"
right "the month has its header once"
