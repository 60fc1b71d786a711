#!/bin/bash
# A job pins steps 10, 20 and 30, is archived, and is rolled back to step 10. The archive is told, at first with nothing new to copy, and then with
# steps 15 and 25. Each time, a copy of the archive loses its log, and `kedge recover` rebuilds that.
# Wrong: the abandoned steps count as the job's own again, so `--step 30` starts a branch from one.
# Right (archive.md): only their IDs name them, and the job's later months can still be added. With CONTROL=1 the log stays.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank job/rank
recovered() {
  cp -a archive "$1"
  control || rm -r "$1/log"
  "$K" recover --store "$1" || no_setup "no new log"
  ! "$K" archive --store "$1" --step 30 "$1-branch" || wrong "$1 gives the abandoned step 30"
  "$K" archive --store "$1" "$1-newest" && [ "$(S=$1-newest steps durable)" = "$2" ] || wrong "the newest checkpoint of $1 is not step $2"
}
run -- ./rank p10 p20 p30 >log 2>&1 && op archive --kept archive && op rollback --step 10 && op archive --kept archive || no_setup "$(cat log)"
recovered first 10
run -- ./rank p15 p25 >log 2>&1 && op archive --kept archive || no_setup "$(cat log)"
recovered second 25
op archive --kept first && [ "$(S=first steps durable)" = "10 20 30 15 25" ] || wrong "the recovered archive takes no more months"
right "the abandoned work stays passed over"
