#!/bin/bash
# A watched program takes 6 s to start, and then 0.25 s for each of its 40 steps. It crashes twice, and `kedge run` launches it again.
# Wrong: the repeated start-ups count as work, so the runtime lost is far below what the crashes have cost by an outside clock.
# Right: the figure is at least half of that.
# With CONTROL=1 the program starts at once.
. "$(dirname "$0")/../../lib/lib.sh" run
export START=6; ! control || START=0
cat >model <<'END'
date +%s.%N >>times
sleep $START
for step in $(seq $((${KEDGE_RESTORED_STEP:-0} + 1)) 40); do
  sleep 0.25
  [ $((step % 4)) != 0 ] || printf '%08d' $step >restart.$step
  case $step in 15 | 31) mkdir crashed.$step 2>/dev/null && exit 1 ;; esac
done
date +%s.%N >>times
END
run --watch 'restart.{step}' --start-from none --check 8 -- sh model >log 2>&1 || no_setup "$(cat log)"
cat log
told=$(op status --json 2>/dev/null | python3 -S -c "import json,sys; print(json.load(sys.stdin)['runtime']['lost_ms'])")
cost=$(awk -v unbroken=$((START + 10)) 'NR == 1 { first = $1 } END { printf "%d", ($1 - first - unbroken) * 1000 }' times)
[ -n "$told" ] || no_setup "no figure"
((told * 2 >= cost)) || wrong "the crashes cost $cost ms, and the status says $told"
right "the crashes cost $cost ms, and the status says $told"
