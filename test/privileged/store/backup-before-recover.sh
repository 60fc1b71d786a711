#!/bin/bash
# A store at step 9000 is backed up, and then reset by mistake. The operator moves the backup's files back over it. Before `kedge recover`
# has run, a queued job starts its agents.
# Wrong: they delete every file that came back, though the store's `job` mark shows that a backup has been copied over the reset.
# Right (promise 11): the agents delete nothing and wait for `kedge recover`, which then lists step 9000.
# With CONTROL=1 `kedge recover` comes first.
. "$(dirname "$0")/../../lib/lib.sh" agents
agent n0 r0 one; agent n1 r1 one; up 2
play first "n0 n1" p8000 9000 && op clean || no_setup "$(cat first)"
stop n0 n1; cp -a "$S" backup
op reset --yes || no_setup "no reset"
rsync -a --remove-source-files backup/ "$S" || no_setup "no copy"
control && op recover
agent n0 r0 two; agent n1 r1 two
emptied() { [ -z "$(find "$S/checkpoints" -name '*.bundle' 2>/dev/null)" ]; }
within 20 emptied
op recover
[ "$(steps durable --store-only)" = "8000 9000" ] && right "the backup's checkpoints are back"
wrong "the agents deleted the backup: $(find "$S/checkpoints" -type f | wc -l) of its files are left"
