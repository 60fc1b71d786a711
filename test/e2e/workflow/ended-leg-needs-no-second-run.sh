#!/bin/bash
# A watched model reaches its leg's end and exits, and the store then refuses the record of that leg. In the next try the model has nothing to do.
# Wrong: that try is taken for one whose model did not start, so the leg can never finish.
# Right (workflow.md): the store knows that this leg's model has ended. With CONTROL=1 the store takes the record at once.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >model <<'M'
for ((step = KEDGE_RESTORED_STEP + 5; step <= 10; step += 5)); do printf '%9d\n' $step >"restart.$step"; touch "done.$step"; sh "$T/await" $step; done
id=$("$K" list --store "$T/store" --json | python3 -c 'import json,sys; print(json.load(sys.stdin)[-1]["id"])')
[ -z "$BLOCK" ] || mkdir -p "$T/store/legs/$id/in-the-way"
M
run_flags+=(--ranks 1 --watch 'restart.{step}' --done 'done.{step}' --start-from none --check 10 --node-wait 5s --leg 1)
if ! control; then
  BLOCK=1 run -- bash model >"$T/log" 2>&1
  [ $? = 75 ] && grep -q 'could not record the end of leg 1' "$T/log" || no_setup "$(cat "$T/log")"
  rm -r "$S"/legs/[0-9]*
fi
run -- bash model >"$T/log" 2>&1 && grep -q 'finished leg 1\. .*step 10' "$T/log" || wrong "$(cat "$T/log")"
right "the leg has finished"
