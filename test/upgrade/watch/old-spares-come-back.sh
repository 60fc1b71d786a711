#!/bin/bash
# OLD is release 0.6. Under it, one watched job packs a month's output after step 3 was saved, and another empties its log as it resumes from step 3. Both then give up.
# The saved rows are only in the hidden files of that release.
# Right: the new release puts them back. Without the month's copy, its sign still stops the restore. CONTROL=1 has the new release run all along.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'M'
[ "$1" != empties ] || { : >log; exit 3; }
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 6); do
  echo "$step row" >>log
  case $step:$1 in
    3:* | 6:*) echo $step >restart.$step; touch done.$step ;;
    4:stops) sh ../await 3; exit 3 ;;
    4:*) sh ../await 3 ;;
    5:dies) gzip -f log; exit 3 ;;
    5:packs) gzip -f log; echo "5 next" >log ;;
  esac
done
M
job() { run --ranks 1 --no-retry 3 --start-from none --watch 'restart.{step}' --done 'done.{step}' --check 'test -s "$1"' --output 'log={step} ' -- sh -e ../model.sh "$1"; }
first=$OLD/bin/kedge; ! control || first=$K
old() { K=$first job "$1"; [ $? = 70 ] || no_setup "the old release did not give up"; }
steps_in() { cut -d' ' -f1 | xargs; }
new_job() { cd "$T"; rm -rf job disk "$S"; K=$first new_store; mkdir job; cd job; }

new_job; old dies
if ! control; then
  mkdir ../away; mv .kedge-moved-*.* ../away || no_setup "no copy of the month"
  job packs; [ "$? $(zcat log.gz | steps_in)" = "70 1 2 3 4 5" ] || wrong "without its copy, the month has $(zcat log.gz | xargs)"
  mv .kedge-spares-*/log/.kedge-moved-* ../away/.kedge-moved-* . && rm -r .kedge-spares-* || no_setup "the files cannot be laid out as that release left them"
fi
job packs; [ "$? $(zcat log.gz | steps_in)" = "0 1 2 3 4 5" ] || wrong "the month has $(zcat log.gz | xargs)"

new_job; old stops; old empties
job appends; [ "$? $(steps_in <log)" = "0 1 2 3 4 5 6" ] || wrong "the log has $(xargs <log)"
right "the saved rows came back"
