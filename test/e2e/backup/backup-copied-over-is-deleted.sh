#!/bin/bash
# A store with a pin of step 10 is backed up. The operator unpins it by mistake, which deletes it, and then copies the
# backup over the store with cp (as rsync without --delete would). `kedge recover` does not list it and says nothing, and
# the next agents delete the files that were put back. With VERB=reset the mistake is `kedge reset`, and the job starts over.
# Right (format.md: a store whose log is newer than its data is refused with nothing deleted, and "`kedge recover` lists
# every manifest again and pins the whole ones"): step 10 is listed after `recover`. CONTROL=1 removes the store first.
. "$(dirname "$0")/../../lib/lib.sh" pair
pair_up && pair_job p10 durable 20 durable 30 durable 40 durable >log && op clean >>log || no_setup "$(cat log)"
id=$(id_of 10)
pair_down; cp -a "$S" backup
if [ "$VERB" = reset ]; then op reset --yes; else op unpin "$id"; fi || no_setup "the command fails"
[ -z "$CONTROL" ] || rm -r "$S"
mkdir -p "$S"; cp -a backup/. "$S"
op recover
pair_up || no_setup "no agents"
sleep 3; op list
[[ " $(steps durable) " == *" 10 "* ]] && right "step 10 is back"
wrong "step 10 is not listed, and $(find "$S"/checkpoints -path "*/$id-*" -type f | wc -l) of its files are left in the store"
