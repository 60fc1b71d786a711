#!/bin/bash
# A coupled model writes ocean.STEP and ice.STEP, keeps its last two sets, and starts its ice cold if it finds no restart for it. Its user forgets to watch
# the ice. The job is rehearsed, run, and then rolled back two sets, as after a blow-up.
# Wrong: the rehearsal's resumes read the ice from the killed run's directory, and it says EXACT. No checkpoint has the ice, and the real job ends with 0 and a wrong result.
# Right (watch.md: "Kedge believes what you declare, so try your flags with kedge rehearse"): any status but 0. With CONTROL=1 the ice is watched too.
# Takes about 20 s
. "$(dirname "$0")/../../lib/lib.sh" run
cat >model.sh <<'M'
step=$KEDGE_RESTORED_STEP ocean=1 ice=0
[ $step = 0 ] || read -r ocean <ocean.$step
[ ! -e ice.$step ] || read -r ice <ice.$step
for step in $(seq $((step + 1)) 12); do
  ice=$((ice + ocean % 7)) ocean=$(((ocean * 31 + ice) % 1000003))
  echo $ocean >ocean.$step; echo $ice >ice.$step; touch done.$step
  rm -f ocean.$((step - 2)) ice.$((step - 2)) done.$((step - 2))
  sleep 0.4
done
echo $ocean $ice >result
M
flags=(--watch 'ocean.{step}' --done 'done.{step}' --start-from none --check 'test -s "$1"')
! control || flags+=(--watch 'ice.{step}')
timeout -k 10 200 "$K" rehearse --compare result "${flags[@]}" -- sh -e model.sh >"$T/rehearsal" 2>&1; status=$?
cat "$T/rehearsal"
[[ $status != 2[02] ]] || { control && wrong "status $status for a right job"; right "status $status"; }
[ $status = 0 ] || no_setup "status $status"
op keep --yes 1steps:20 >/dev/null || no_setup "no rule"
run "${flags[@]}" -- sh -e model.sh || no_setup "the first run"
unbroken=$(cat result)
op rollback "$(id_of "$(steps durable | tr ' ' '\n' | awk '$1 <= 10' | tail -n 1)")" || no_setup "no rollback"
run "${flags[@]}" -- sh -e model.sh || right "the resume was refused"
[ "$(cat result)" != "$unbroken" ] || right "the rehearsal said EXACT, and so is a real resume"
wrong "the rehearsal said EXACT, but after a rollback the job ends with 0 and \"$(cat result)\", not \"$unbroken\""
