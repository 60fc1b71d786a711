#!/bin/bash
# The operator runs `kedge reset` on the wrong store, sees the mistake while the agents delete, and cancels the job. They copy the backup over the store, and run `kedge recover`.
# Wrong: `recover` lists nothing and says that the store is ready. The next agents delete what was put back, and the job starts from the beginning.
# Right (format.md: "If you copy a backup over the store, `kedge recover` also brings back what an unpin or a reset has deleted"): step 30 is restored.
# CONTROL=1: the reset runs to its end.
# Takes about 40 s.
. "$(dirname "$0")/../../lib/lib.sh" agents served
serve_store --op-cost 40ms; S=$served
for i in 0 1; do agent n$i r$i A --nodes 2; done; up 2
play first "n0 n1" p10 durable 20 durable 30 durable || no_setup "the first run"
oldest=$(saved_id first 10) newest=$(saved_id first 30)
cp -a "$T/store" "$T/backup"
lacks() { ! compgen -G "$T/store/checkpoints/$1-*" >/dev/null; }
if ! control; then # the reset cannot get to the last checkpoint, however late the agents are stopped
  strace -f -qq -o /dev/null -p $server $(find "$T"/store/checkpoints/$newest-* -printf '-P %p ') -e trace=unlinkat -e inject=unlinkat:error=EIO & tracer=$!
  await is_traced $server
fi
"$K" reset --yes --store "$S" >"$T/reset" 2>&1 &
end=$((SECONDS + 120)); until lacks $oldest || [ $SECONDS -gt $end ]; do :; done
[ -z "$CONTROL" ] || { within 120 lacks $newest; sleep 4; }
stop n0 n1; cat "$T/reset"
lacks $oldest || no_setup "the reset deleted nothing"
[ -n "$CONTROL" ] || ! lacks $newest || no_setup "the reset was too quick"
cp -a "$T/backup/." "$T/store"
control || { kill $tracer; wait $tracer; }
op recover
for i in 0 1; do agent m$i r$i B --nodes 2 --restore-wait 3s; done; up 2
play second "m0 m1"; cat "$T/second"
[ "$(restored second)" = 30 ] && exit 0
within 5 lacks $newest && echo "the agents deleted what was put back"
exit 1
