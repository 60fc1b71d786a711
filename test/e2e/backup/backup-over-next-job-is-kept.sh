#!/bin/bash
# A store is backed up and reset, and the next job saves. The backup is copied over the store, and agents start before `kedge recover` has run.
# Right (promise 11): they leave the backup's files alone, and `kedge recover` lists them.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { agent a r0 "$1" --nodes 2; agent b r1 "$1" --nodes 2; up 2; }
start A; play first "a b" p9000 durable || no_setup "$(cat first)"
stop a b; cp -a "$S" backup
op reset --yes || no_setup "no reset"
start B; play second "a b" 1 durable || no_setup "$(cat second)"
stop a b; cp -a backup/. "$S"
start C; play third "a b" 2 durable 3 durable || no_setup "$(cat third)"
swept() { ! compgen -G "$S/checkpoints/$(saved_id second 1)-*"; }
await swept
op recover || no_setup "recover"
[ "$(steps durable --store-only)" = "9000 2 3" ] || wrong "the store has steps $(steps durable --store-only)"
