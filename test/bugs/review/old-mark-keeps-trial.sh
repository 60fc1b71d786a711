#!/bin/bash
# OLD is release 0.2.0, whose checkpoints have only the length of an output. Its watched job is rolled back for a trial under the new release, and then forward again.
# Wrong: a trial that wrote more than was cut stays in the output, with status 0. One that wrote less has the output refused.
# Right (U1, promise 14): the output is as it was at the checkpoint, or it is refused if what was cut has been deleted. CONTROL=1 has the new release make the checkpoints.
. "$(dirname "$0")/sets-lib.sh"
cat > ../model.sh <<'M'
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) "$2"); do echo "$1 $step" >>log.txt; sleep 0.5; echo state >restart.$step; done
M
job() { run --watch 'restart.{step}' --output log.txt -- sh ../model.sh "$@" </dev/null; }
op() { "$K" "$1" --store "$T/store" "${@:2}" || nope "$1 failed"; }
first=${OLD:?}/bin/kedge; [ -z "$CONTROL" ] || first=$K
for step in 1 3; do K=$first job own $step || nope "the first release did not run"; done
id() { op list | awk -v step="$1" '$2 == step { print $1 }'; }
one=$(id 1) three=$(id 3)
op pin "$one"; op pin "$three"
for trial in a a-longer-trial; do
  op rollback "$one"; job $trial 2 || nope "the trial did not run"
  op rollback "$three"; job own 4 || wrong "the job was refused after the trial '$trial'"
  [ "$(xargs <log.txt)" = "own 1 own 2 own 3 own 4" ] || wrong "status 0, and the log has $(xargs <log.txt)"
done
op rollback "$one"; job a-longer-trial 2 || nope "the trial did not run"
rm log.txt.cut-*
op rollback "$three"; job own 4 && wrong "status 0 without the cuts, and the log has $(xargs <log.txt)"
right "each roll forward had the job's own output, or was refused"
