#!/bin/bash
# A campaign has finished three legs, at steps 10, 20 and 30, and cron has archived the first two. Scratch is purged, and the store is made
# again from the archive, as archive.md says. The tool asks for leg 4, and the user does what Kedge advises.
# Wrong: the archive has no legs, so Kedge says "the job has finished no leg", and advises --first-leg 4. Leg 4 then runs from step 20, with status 0.
# Right (workflow.md, "A later leg: it exits with 2, and says which is next"): leg 3 is named, and runs. With CONTROL=1 the store comes from a backup.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank job/rank
leg() { run --ranks 1 --leg "$@" -- ./rank "p${1}0" >log 2>&1; }
leg 1 && leg 2 && op archive --kept "$T/archive" && cp -a "$S" "$T/backup" && leg 3 || no_setup "$(cat log)"
rm -rf "$S" "$T/disk"
if control; then cp -a "$T/backup" "$S" && op recover; else "$K" archive --store "$T/archive" --kept "$S"; fi || no_setup "no new store"
leg 4 && wrong "leg 4 ran from step 20"
grep -q 'its next starts at 3' log || wrong "$(tail -n 1 log)"
leg 3 && leg 4 || wrong "$(cat log)"
right "leg 3 is named, and runs"
