#!/bin/bash
# A watched model begins a new log for each run, and --output names them all. After the first run, the user moves its log to a read-only
# archive, and leaves a link in its place.
# Wrong: the restore tries to put a spare copy beside the archived file, and the job gives up with "make room".
# Right: as in 0.5.0, the job resumes, since that file needs no cut. With CONTROL=1 the archive can be written to.
. "$(dirname "$0")/../../lib/lib.sh"
. "$HERE/../access/users.sh"
cat >../model <<'SH'
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) $1); do echo "$step " >>log.from$KEDGE_RESTORED_STEP; echo $step >state.$step; done
SH
job() { run --max-failures 2 --watch 'state.{step}' --start-from none --check 2 --output 'log.*={step} ' --output-series 'log.*' -- sh ../model "$1"; }
job 3 || no_setup "the first run: $(cat "$T/log")"
mine "mkdir archive; mv log.from0 archive; ln -s archive/log.from0 ."
control || mine "chmod -R a-w archive"
job 6 && [ "$(cat log.from? | xargs)" = "$(seq 6 | xargs)" ] && right "the job resumes"
wrong "$(tail -1 "$T/log")"
