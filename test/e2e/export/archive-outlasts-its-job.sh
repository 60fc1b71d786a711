#!/bin/bash
# A job's pins are archived twice, with a rollback between, and its store is then purged. Jobs are started from the archive, by way of a bucket too.
# Right: each resumes with the right bytes, and goes on saving. The archive takes no other job's checkpoints, and a store that a job has used takes none.
. "$(dirname "$0")/../../lib/lib.sh" served
build "$HERE/archived.c" model
# job STORE LAST: a job on new disks.
job() { rm -rf "$T/disk"; timeout -k 10 110 "$K" run --store "$1" --agent "--dir $T/disk --socket $T/agent.sock" --ranks 2 -- ./model "$2" >"$T/log" 2>&1; }
resumes() { job "$1" "$3" && grep -qx "starts at step $2" "$T/log" || wrong "$1 does not resume from step $2: $(cat "$T/log")"; }
has() { [ "$(S=$1 steps durable)" = "$2" ] || wrong "$1 has the steps '$(S=$1 steps durable)', and not '$2'"; }
refused() { ! "$K" archive "${@:2}" 2>"$T/said" && grep -q "$1" "$T/said" || wrong "no refusal that says '$1': $(cat "$T/said")"; }
S=$T/scratch; new_store
refused 'no agent has used' --store "$S" archive
job "$S" 7 || no_setup "the job: $(cat "$T/log")"
before=$(find "$S" -type f -printf '%p %T@\n' | sort)
op archive --kept archive || wrong "status $?"
[ "$(find "$S" -type f -printf '%p %T@\n' | sort)" = "$before" ] || wrong "the job's own store has changed"
has archive "3 6"
op rollback --step 6 && resumes "$S" 6 10
op archive --kept --step 10 archive || wrong "status $?"
has archive "3 6 9 10"
before=$(find archive -type f -printf '%p %T@\n' | sort)
op archive --kept archive | grep -c 'is in archive' | grep -qx 3 || wrong "the second time names other checkpoints"
[ "$(find archive -type f -printf '%p %T@\n' | sort)" = "$before" ] || wrong "the archive was written again"
refused 'no checkpoint of step 5' --store "$S" --step 5 archive
refused 'a job has run on that store' --store "$S" "$S"
refused 'inside the job' --store "$S" "$S/checkpoints"
cp -a "$S" copy; resumes copy 10 11
refused 'archive of another store' --store copy archive
rm -r "$S"

"$K" verify --store archive --store-only || wrong "the archive does not verify"
"$K" archive --store archive --step 6 branch && resumes branch 6 8
has branch "6 7 8"
refused 'archive of another store' --store branch archive
refused 'a job has run on that store' --store archive branch
serve_store
export KEDGE_KEY_FILE=$T/key.pem
"$K" archive --store archive --step 3,9 "$served" && "$K" archive --store "$served" --step 3 back || wrong "no copy by way of the bucket"
resumes back 3 4
resumes "$served" 9 11
"$K" unpin --store archive --step 3 || wrong "no unpin"
has archive "6 9 10"
resumes archive 10 11
right "every copy resumes"
