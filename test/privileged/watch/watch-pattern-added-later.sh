#!/bin/bash
# A coupled model writes ocean.STEP and ice.STEP, and its first run watches only the ocean. The user sees that, and gives both patterns
# in the next submission. All the files of the last step are in place. Like many models, it starts a component cold if that has no file.
# Wrong: the restore moves that step's ice file aside, since the checkpoint lacks it, and gives the program a set that lacks a pattern.
# The ice starts cold, and the job ends with 0 and a wrong result.
# Right: the right result, or a refusal that leaves the files. CONTROL=1 watches both from the start.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'M'
step=$KEDGE_RESTORED_STEP ocean=100 ice=100
[ ! -e ocean.$step ] || read -r ocean <ocean.$step
[ ! -e ice.$step ] || read -r ice <ice.$step
while [ $step -lt $1 ]; do
  step=$((step + 1)) ocean=$((ocean + 1)) ice=$((ice + 2))
  echo $ocean >ocean.$step; echo $ice >ice.$step
done
M
first=(--watch 'ocean.{step}') both=(--watch 'ocean.{step}' --watch 'ice.{step}') check='for f; do test -s "$f" || exit 1; done; : "$@"'
control && first=("${both[@]}")
run "${first[@]}" --start-from none --check "$check" -- sh ../model.sh 3 || no_setup "the first run"
run "${both[@]}" --check "$check" -- sh ../model.sh 6; status=$?
[ $status != 124 ] || no_setup "timed out"
[ $status = 0 ] && [ "$(cat ice.6)" = 112 ] && right "the result is that of an unbroken run"
[ $status != 0 ] && [ -e ice.3 ] && right "refused, with the files in place"
wrong "status $status, and the ice ends at $(cat ice.6), not 112; its file is now $(find . -name ice.3)"
