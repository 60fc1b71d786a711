#!/bin/bash
# A watched model runs three legs, each in a new directory as Cylc gives it. The second crashes for good at first, with --fall-back, and is then mended.
# Right: each leg finds the last one's set, the second never goes back into the first, and the third ends with the sum of an unbroken run.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model <<'E2'
step=$KEDGE_RESTORED_STEP sum=0
((step == 0)) || read -r sum <"restart.$step" || exit 1
while ((step < $1)); do
  ((step++, sum += step))
  ((step % 5)) || { printf '%9d\n' $sum >"restart.$step"; touch "done.$step"; sh "$T/await" $step; }
  [ $step != "$CRASH" ] || exit 1
done
E2
leg() {
  mkdir -p "$T/cycle$1" && cd "$T/cycle$1" || no_setup "no directory"
  run --leg "$1" --agent "--keep-durable 9" --ranks 1 --watch 'restart.{step}' --done 'done.{step}' --start-from none --check 10 "${@:2}" -- bash ../model $((10 * $1)) >"$T/log" 2>&1
}
leg 1 || wrong "$(cat "$T/log")"
CRASH=17 leg 2 --max-failures 1 --fall-back 3
[ $? = 70 ] && grep -q 'is from before leg 2' "$T/log" || wrong "the leg that crashes: $(cat "$T/log")"
leg 2 && leg 3 || wrong "$(cat "$T/log")"
[ "$(xargs <restart.30)" = 465 ] || wrong "the sum is $(cat restart.30)"
right "three legs gave the sum of one run"
