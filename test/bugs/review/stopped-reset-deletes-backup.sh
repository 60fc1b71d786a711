#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# The operator runs `kedge reset` on the wrong store, sees the mistake while the agents delete, and cancels the job. They copy the backup over the store, and run `kedge recover`.
# Wrong: `recover` lists nothing and says that the store is ready. The next agents delete what was put back, and the job starts from the beginning.
# Right (format.md: "If you copy a backup over the store, `kedge recover` also brings back what an unpin or a reset has deleted"): step 30 is restored.
# CONTROL=1: the reset runs to its end.
# shellcheck source-path=SCRIPTDIR source=../core/lib.sh disable=SC1091
. "$(dirname "$0")/../core/lib.sh"
export KEDGE_STORE_SECRET_FILE=$d/secret
"$k" store serve --dir "$d/store" --op-cost 40ms >"$d/server.log" 2>&1 &
within 30 grep -qs 'kedge://[0-9]' "$d/server.log" || nope "no server: $(cat "$d/server.log")"
store=$(grep -om1 'kedge://[0-9.:]*' "$d/server.log")
for i in 0 1; do agent n$i r$i A --nodes 2; done; up 2
run first "n0 n1" p10 durable 20 durable 30 durable || nope "the first run"
cp -a "$d/store" "$d/backup"
lacks() { ! compgen -G "$d/store/checkpoints/$1-*" >/dev/null; }
"$k" reset --yes --store "$store" >"$d/reset" 2>&1 &
end=$((SECONDS + 30)); until lacks 1000000001 || [ $SECONDS -gt $end ]; do :; done
[ -z "$CONTROL" ] || { within 30 lacks 1000000003; sleep 4; }
stop n0 n1; cat "$d/reset"
lacks 1000000001 || nope "the reset deleted nothing"
[ -n "$CONTROL" ] || ! lacks 1000000003 || nope "the reset was too quick"
cp -a "$d/backup/." "$d/store"
op recover
for i in 0 1; do agent m$i r$i B --nodes 2 --restore-wait 1s; done; up 2
run second "m0 m1"; cat "$d/second"
[ "$(restored second)" = 30 ] && exit 0
within 5 lacks 1000000003 && echo "the agents deleted what was put back"
exit 1
