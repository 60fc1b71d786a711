#!/bin/bash
# OLD is release 0.2.0, whose checkpoints have only the length of an output. Its watched job is rolled back for a trial under the new release, and then forward again.
# Wrong: a trial that wrote more than was cut stays in the output, with status 0. One that wrote less has the output refused.
# Right (promise 14): the output is as it was at the checkpoint, or it is refused if what was cut has been deleted. CONTROL=1 has the new release make the checkpoints.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) "$2"); do echo "$1 $step" >>log.txt; sleep 0.5; echo state >restart.$step; done
M
job() { run --watch 'restart.{step}' ${CONTROL:+--start-from none --check 6} --output "log.txt$mark" -- sh ../model.sh "$@" </dev/null; }
must() { "$K" "$1" --store "$T/store" "${@:2}" || no_setup "$1 failed"; }
mark='=* {step}' first=${OLD:?}/bin/kedge first_mark=
[ -z "$CONTROL" ] || first=$K first_mark=$mark
for step in 1 3; do K=$first mark=$first_mark job own $step || no_setup "the first release did not run"; done
id() { must list | awk -v step="$1" '$2 == step { print $1 }'; }
one=$(id 1) three=$(id 3)
must pin "$one"; must pin "$three"
for trial in a a-longer-trial; do
  must rollback "$one"; job $trial 2 || no_setup "the trial did not run"
  must rollback "$three"; job own 4 || wrong "the job was refused after the trial '$trial'"
  [ "$(xargs <log.txt)" = "own 1 own 2 own 3 own 4" ] || wrong "status 0, and the log has $(xargs <log.txt)"
done
must rollback "$one"; job a-longer-trial 2 || no_setup "the trial did not run"
rm log.txt.cut-*
must rollback "$three"; job own 4 && wrong "status 0 without the cuts, and the log has $(xargs <log.txt)"
right "each roll forward had the job's own output, or was refused"
