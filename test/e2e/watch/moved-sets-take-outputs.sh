#!/bin/bash
# A watched job has its sets and its log in the working directory. For its second leg, the user moves the sets to a faster directory, and leaves the log.
# Wrong: the checkpoint's mark of the log is moved to that directory too. The log itself is taken for one that began after the set, and its saved rows are cut, with status 0.
# Right (promise 14; watch.md: "the set is put back there"): the log has every row once. With CONTROL=1 the sets were in a directory of their own.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'M'
[ $KEDGE_RESTORED_STEP = 0 ] || cat $1/restart.$KEDGE_RESTORED_STEP || exit 1
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) $2); do echo "$step row" >>log; echo $((step + 100)) >$1/restart.$step; done
M
leg() { mkdir -p $1; run --watch "$1/restart.{step}" --start-from none --check 4 --output 'log={step} ' -- sh ../model.sh $1 $2; }
leg "$(control && echo slow || echo .)" 4 || no_setup "the first leg"
leg "$T/fast" 8 || wrong "the leg failed, and the log has: $(xargs <log)"
[ "$(cut -d' ' -f1 log | xargs)" != "$(seq 8 | xargs)" ] || right "the log has every row"
wrong "status 0, and the log has the steps $(cut -d' ' -f1 log | xargs); files: $(echo *)"
