#!/bin/bash
# The store's log is copied during a rollback from step 30 to step 20. A directory in the place of the manifest's second copy holds the rollback meanwhile.
# The rollback ends, and the run saves steps 40 to 60 ahead of the slow store. The agents die, the log is replaced by the copy, and the operator runs `kedge recover`.
# The same nodes save steps 70 and 80, which do not drain. The job then moves to other nodes.
# Wrong: the durable rollback is no longer listed, and the restore is refused.
# Right (promise 4): it resumes from step 20 or from a step after the rollback. With CONTROL=1 the log stays.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { local n; for n in $2; do agent "$n" "r$n" "$1" --nodes 2 --keep-durable 3 --restore-wait 2s "${@:3}"; done; up 2; }
start A "a b" --drain-rate 700KB/s; play first "a b" 10 durable 20 durable 30 durable || no_setup "the first run: $(cat "$T/first")"
manifest=$(echo "$S/checkpoints/$(saved_id first 20)"-*)
mkdir -p "$manifest/manifest-$(($(saved_id first 30) + 1)).copy/busy"
op rollback "$(saved_id first 20)" >"$T/rollback" 2>&1 & rollback=$!
written() { [ "$(find "$manifest" -type f -name 'manifest-*' ! -name '*.copy' | wc -l)" -ge 2 ]; }
within 120 written || no_setup "the rollback has no manifest"
cp -a "$S/log" "$T/log"
find "$manifest" -name busy -printf '%h\0' | xargs -0 rm -r
wait "$rollback" || no_setup "the rollback: $(cat "$T/rollback")"
op drain --wait || no_setup "the drain"
play second "a b" 40 50 60 || no_setup "the second run: $(cat "$T/second")"
stop a b
[ -n "$CONTROL" ] || { rm -r "$S/log"; mv "$T/log" "$S/log"; }
op recover || no_setup "recover"; op list
start C "a b" --drain-rate 10KB/s
control || choose 20
play third "a b" 70 80 || no_setup "the third run: $(cat "$T/third")"
op list; stop a b
start D "c e"; play last "c e" || { cat "$T/last"; grep -q "cannot be restored" "$T/last" || no_setup "the last run"; exit 1; }
op list
case $(restored last) in 10 | 30 | "") wrong "the job resumed from step $(restored last), after a rollback to step 20" ;; esac
