#!/bin/bash
# A model forgets a counter, and keeps the ID of a helper process in a static variable.
# Wrong: a trial of the rehearsal's search puts back an earlier run's ID, so the model would signal whatever process has it now.
# Right: the ID stays as it is, and the counter is found.
# With CONTROL=1 the model has no helper.
. "$(dirname "$0")/../../lib/lib.sh" run
build forgetful.c job/model -g
how=pid; ! control || how=plain
timeout -k 10 280 "$K" rehearse -- ./model $how >../said 2>&1
[ $? = 20 ] || no_setup "$(cat ../said)"
! grep -h stranger kedge-rehearsal-*/*.log || wrong "a trial gave the model an earlier run's process ID"
grep -q 'needed *counter' ../said || wrong "$(cat ../said)"
right "the counter is found"
