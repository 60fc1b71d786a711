#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# The store's log is copied during a rollback from step 30 to step 20. A directory in the place of the manifest's second copy holds the rollback meanwhile.
# The rollback ends, and the run saves steps 40 to 60 ahead of the slow store. The agents die, the log is replaced by the copy, and the operator runs `kedge recover`.
# The same nodes save steps 70 and 80, which do not drain. The job then moves to other nodes.
# Wrong: the durable rollback is no longer listed, and the restore is refused.
# Right (promise 4): it resumes from step 20 or from a step after the rollback. With CONTROL=1 the log stays.
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
start() { local n; for n in $2; do agent "$n" "r$n" "$1" --nodes 2 --keep-durable 3 --restore-wait 2s "${@:3}"; done; up 2; }
start A "a b" --drain-rate 700KB/s; run first "a b" 10 durable 20 durable 30 durable || nope "the first run: $(cat "$d/first")"
manifest=$(echo "$store/checkpoints/$(id_of first 20)"-*)
mkdir -p "$manifest/manifest-$(($(id_of first 30) + 1)).copy/busy"
op rollback "$(id_of first 20)" >"$d/rollback" 2>&1 & rollback=$!
written() { [ "$(find "$manifest" -type f -name 'manifest-*' ! -name '*.copy' | wc -l)" -ge 2 ]; }
within 15 written || nope "the rollback has no manifest"
cp -a "$store/log" "$d/log"
find "$manifest" -name busy -printf '%h\0' | xargs -0 rm -r
wait "$rollback" || nope "the rollback: $(cat "$d/rollback")"
op drain --wait || nope "the drain"
run second "a b" 40 50 60 || nope "the second run: $(cat "$d/second")"
stop a b
[ -n "$CONTROL" ] || { rm -r "$store/log"; mv "$d/log" "$store/log"; }
op recover || nope "recover"; op list
start C "a b" --drain-rate 10KB/s
run third "a b" 70 80 || nope "the third run: $(cat "$d/third")"
op list; stop a b
start D "c e"; run last "c e" || { cat "$d/last"; grep -q "cannot be restored" "$d/last" || nope "the last run"; exit 1; }
op list
case $(restored last) in 10 | 30 | "") echo "the job resumed from step $(restored last), after a rollback to step 20"; exit 1 ;; esac
