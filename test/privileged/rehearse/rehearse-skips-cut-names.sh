#!/bin/bash
# A model's results are sections, in the files mean.cut-40 and so on. It forgets to protect its running sum, so a restart gives a wrong one.
# Wrong: the rehearsal takes those names for Kedge's own, compares none of them, and says EXACT.
# Right: any status but 0. CONTROL=1 names them mean.section-40 and so on.
. "$(dirname "$0")/../../lib/lib.sh"
mkdir run; cd run
build means.c run/means
word='cut'
control && word=section
timeout -k 10 200 "$K" rehearse -- sh -ec "./means 120 40 mean; for n in 40 80 120; do mv mean.\$n mean.$word-\$n; done" >"$T/log" 2>&1; status=$?
cat "$T/log"
case $status in
  0) wrong "$(tail -n 1 "$T/log")" ;;
  20 | 22) right "status $status" ;;
esac
no_setup "status $status"
