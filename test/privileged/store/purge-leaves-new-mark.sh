#!/bin/bash
# A job at step 9000 moves to a scratch file system: the operator makes the place with `kedge init`, which checks it, copies last month's
# backup in with `rsync -a`, and runs `kedge recover`, which lists step 9000. While the job is queued, the site purges the files that are
# over 30 days old. Those are all but entry 0 of the log, which `init` wrote, and the purge leaves the directories.
# Wrong: entry 0 says that the store is new, so the job starts over at step 0 with no word, beside the empty directories of its checkpoints.
# Right (promise 4): a purged store never starts a job over.
# With CONTROL=1 the operator makes the place with mkdir.
. "$(dirname "$0")/../../lib/lib.sh" agents
S=$T/old
agent n0 r0 one; agent n1 r1 one; up 2
play out "n0 n1" p8000 9000 && op clean || no_setup "$(cat out)"
stop n0 n1; find old -type f -exec touch -d '40 days ago' {} +
S=$T/store
if control; then mkdir "$S"; else new_store; fi
rsync -a old/ "$S" && op recover && [ "$(steps durable --store-only)" = "8000 9000" ] || no_setup "the backup is not back"
find "$S" -type f -mtime +30 -delete; (cd "$S" && find . -mindepth 1 | sort | xargs)
agent n0 r0 two; agent n1 r1 two
decided() { are_up 2 || ! kill -0 "${pid[n0]}" || grep -q 'kedge recover' n0.log; }
within 60 decided 2>/dev/null
kill -0 "${pid[n0]}" 2>/dev/null && ! grep -q 'kedge recover' n0.log || right "the agents refuse: $(tail -n 1 n0.log)"
play again "n0 n1" +10; cat again
[ "$(restored again)" = 0 ] && wrong "the job was at step 9000, and has started over: $(grep '^rank 0' again | xargs)"
right "$(head -n 1 again)"
