#!/bin/bash
# A watched program renames each restart, which has a date in it, to one fixed name. It never reads that file, and always starts over.
# Its script first makes a backup of the file. The dated files are left out with --ignore, as the manual advises.
# Wrong: the backup counts as the program's read, and the rehearsal says EXACT for a job that cannot resume.
# Right: any status but 0. CONTROL=1 leaves out the backup.
. "$(dirname "$0")/../../lib/lib.sh"
mkdir run; cd run
cat >job.sh <<'M'
[ "$1" != backup ] || [ ! -e state.cpt ] || cp state.cpt state.bak
for step in $(seq 10 21); do echo "$(date +%s.%N) $step" >new; mv new state.cpt; sleep 0.7; done
echo $step >result
M
timeout -k 10 200 "$K" rehearse --watch state.cpt --start-from none --check 'test -s "$1"' --ignore 'state.*' --compare result -- sh job.sh $(control || echo backup) >"$T/log" 2>&1; status=$?
cat "$T/log"
case $status in
  0) wrong "$(tail -n 1 "$T/log")" ;;
  20 | 21 | 22) right "status $status" ;;
esac
no_setup "status $status"
