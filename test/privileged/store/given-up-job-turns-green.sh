#!/bin/bash
# A job has finished. Its next `kedge run` keeps failing, and gives up. The store then freezes.
# Wrong: the page turns from CRITICAL to OK, which clears the alert.
# Right (K3): it stays CRITICAL, or says that it does not know.
# CONTROL=1 leaves the store alone.
. "$(dirname "$0")/../../lib/lib.sh" local dashboard
build_rank
cluster up --nodes 2 --racks 2
"$K" run --dir "$T/k" --ranks 2 -- "$T/rank" 10 durable || no_setup "the first job"
"$K" run --dir "$T/k" --ranks 2 --max-failures 1 -- sh -c 'exit 1' && no_setup "the second job"
dashboard "$K" local exec --dir "$T/k" --
await measures 'kedge_health{level="critical"} 1'
control || cluster freeze store
load
[[ $(verdict) =~ ^(critical|unknown) ]] || wrong "kedge run has given up, and the page says: $(verdict)"
right "$(verdict)"
