#!/bin/bash
# A second phase counts its steps from 1 again, and writes over the files in the first phase's set directories. Kedge hears nothing of it,
# and exits with 0 although the program's last set is in no checkpoint.
# Right (promise 13): exit 0 only if the last set is durable.
# With CONTROL=1 the second phase only adds a plot to each old directory, and the job must finish.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
for step in 1 2 3 4 5 6; do sleep 0.3; mkdir set.$step; echo "phase 1, step $step" > set.$step/state; done
sh ../await 4 && touch ../saved
for step in 1 2 3; do sleep 0.3; echo "phase 2, step $step" > set.$step/${CONTROL:+plot-of-}state; done
M
run --watch 'set.{step}' --start-from none --check 16 -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
[ -e ../saved ] || no_setup "the first phase was not saved"
[ -n "$CONTROL" ] && [ $rc = 0 ] && right "the job finished"
[ -z "$CONTROL" ] && [ $rc = 70 ] && grep -q 'set.3/state is not saved' ../log && right "the job says that its last set is not saved"
wrong "the job ended with status $rc"
