#!/bin/bash
# A job is backed up at step 10, pins steps 20 and 30, and is archived. The backup is put back, and cron archives the job before it runs again.
# Wrong: the archive calls steps 20 and 30 the job's own, though the job has not come by way of them.
# Right (archive.md): they are passed over. With CONTROL=1 the backup is not put back.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank job/rank
run -- ./rank p10 >log 2>&1 && cp -a "$S" backup && run -- ./rank p20 p30 >log 2>&1 && op archive --kept archive || no_setup "$(cat log)"
control || { rm -r "$S" "$T/disk" && cp -a backup "$S" && op recover; } || no_setup "the backup is not back"
op archive --kept archive || wrong "the archive is refused"
left=$(S=archive ask list "*[c['step'] for c in j if c.get('passed_over')]")
[ "$left" = "$(control || echo 20 30)" ] || wrong "the archive passes over the steps '$left'"
right "the archive has followed the job"
