#!/bin/bash
# kedge archive is killed while its bucket is slow. Later, a file of the archive is damaged, and then one of the job's.
# Right: no job starts over on the half-made archive, the same command finishes and mends it, and damage in the job's store is never archived.
. "$(dirname "$0")/../../lib/lib.sh" served
build "$HERE/archived.c" model
job() { rm -rf "$T/disk"; timeout -k 10 110 "$K" run --store "$1" --agent "--dir $T/disk --socket $T/agent.sock" --ranks 2 -- ./model "$2" >"$T/log" 2>&1; }
bundle_of() { find "$1" -path "*/$(id_of "$2")-*" -name '*.bundle'; }
S=$T/scratch; new_store
export KEDGE_KEY_FILE=$T/key.pem
job "$S" 9 || no_setup "the job: $(cat "$T/log")"

# A FIFO in place of the second checkpoint's file holds the command at that place.
file=$(bundle_of "$S" 6); mv "$file" whole; mkfifo "$file"
"$K" archive --store "$S" --kept archive >"$T/said" 2>&1 &
within 60 eval '[ "$(S=archive steps durable | cut -c1)" = 3 ]' || wrong "the first checkpoint is not archived: $(cat "$T/said")"
kill -KILL $! 2>/dev/null; wait $!
"$K" archive --store "$S" --step 6 half >"$T/said" 2>&1 &
within 60 eval 'ls half/log/*1 >/dev/null 2>&1' || wrong "the second archive is not begun: $(cat "$T/said")"
kill -KILL $! 2>/dev/null; wait $!
rm "$file"; mv whole "$file"
job half 1 && wrong "a job ran on an archive with no checkpoint: $(cat "$T/log")"
! grep -q 'starts at' "$T/log" || wrong "the model started over: $(cat "$T/log")"
op archive --kept archive && [ "$(S=archive steps durable)" = "3 6 9" ] || wrong "the archive has '$(S=archive steps durable)'"

flip "$(bundle_of archive 3)" 100; rm "$(bundle_of archive 6)"
"$K" verify --store archive && no_setup "the damage is not found"
op archive --kept archive && "$K" verify --store archive || wrong "the archive is not mended"

flip "$(bundle_of "$S" 6)" 100
op archive --kept other 2>"$T/said"; status=$?
[ "$status $(S=other steps durable)" = "7 3 9" ] && grep -q '(step 6) is damaged' "$T/said" || wrong "status $status, and the steps $(S=other steps durable): $(cat "$T/said")"
job archive 10 && grep -qx "starts at step 9" "$T/log" || wrong "no resume: $(cat "$T/log")"
right "the archive is whole"
