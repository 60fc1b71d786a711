#!/bin/bash
# `kedge files save` saves a directory in which restart.latest is a hard link to restart.100. The export has them as two files. The user
# edits restart.latest there, and imports with --edited. Wrong: `kedge files restore` succeeds, but links the two again, so the edit is gone.
# Right (promise 3): the restore gives the imported bytes, and does without a third file that the user has removed. With CONTROL=1 the second name is a copy.
. "$(dirname "$0")/../../lib/lib.sh" pair
run() { timeout -k 5 110 "$K" run --dir "$T/k" --ranks 1 --max-failures 1 -- "$K" "$@" >log 2>&1; }
mkdir saved; echo before >saved/restart.100; echo old >saved/restart.90
if [ -n "$CONTROL" ]; then cp saved/restart.100 saved/restart.latest; else ln saved/restart.100 saved/restart.latest; fi
pair_up && run files save saved && op export out || no_setup "$(cat log)"
echo edited >out/rank0/files/restart.latest
[ -n "$CONTROL" ] || rm out/rank0/files/restart.90
run import --force --edited out && run files restore back || wrong "refused: $(cat log)"
[ "$(cat back/restart.latest)" = edited ] && right "the edit came back"
wrong "the imported file says 'edited', and the restored one says '$(cat back/restart.latest)'"
