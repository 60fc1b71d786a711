#!/bin/bash
# A watched job finishes, and leaves a detached process, such as an archiver. The job is run again while the store takes 1.5 s to give its notice.
# Wrong: the second run kills that process. Right: what a finished run has left running is spared, as it is when the store is quick.
# CONTROL=1: the store is quick.
. "$(dirname "$0")/../../lib/lib.sh"
need ruled
mkdir job; cd job || exit
cat >model <<'M'
step=$((KEDGE_RESTORED_STEP + 1)); printf '%09d' $step >set.$step
[ -e archiver ] || { setsid sh -c 'echo $$ >archiver; exec sleep 200' <&- >&- 2>&- & until [ -s archiver ]; do sleep 0.1; done; }
M
run() { KEDGE_SOCKET=$T/sock timeout 100 "$K" run --store "$S" --agent "--dir $T/disk" --watch 'set.{step}' --start-from none --check 9 -- sh model; }
lives() { grep -qs '^State:.[^Z]' "/proc/$(cat archiver)/status"; }
run && lives || no_setup "the first run has left nothing"
first_at_exit '! (cd "$T/job" && lives) || kill "$(cat "$T/job/archiver")"'
control || rules 'delay 1.5 ^GET .*/notice$'
run || no_setup "the second run fails"
lives || wrong "the second run has killed what the finished run had left"
right "it is spared"
