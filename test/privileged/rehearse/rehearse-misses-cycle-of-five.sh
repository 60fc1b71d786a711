#!/bin/bash
# A model takes a checkpoint each "day", writes five-day means, and forgets to protect its running sum.
# Wrong: the rehearsal always resumes from the fifth checkpoint, where the sum has just been emptied, and says EXACT.
# A real resume from any four days in five then gives a wrong mean.
# Right (rehearse.md: "A rehearsal finds that first"): any status but 0. CONTROL=1 has four-day means.
. "$(dirname "$0")/../../lib/lib.sh" run
build means.c job/means
window=50
control && window=40
timeout -k 10 200 "$K" rehearse --compare 'mean.*' -- ./means 200 $window mean >"$T/rehearsal" 2>&1; status=$?
cat "$T/rehearsal"
[[ $status != 2[02] ]] || right "status $status"
[ $status = 0 ] || no_setup "status $status"

run -- ./means 70 $window resumed && run -- ./means 200 $window resumed && op reset --yes && run -- ./means 200 $window unbroken || no_setup "the real runs"
! cmp -s <(cat resumed.*) <(cat unbroken.*) || no_setup "a real resume is exact"
wrong "the rehearsal said EXACT, but a resume from step 70 gives the mean $(cat resumed.100), and not $(cat unbroken.100)"
