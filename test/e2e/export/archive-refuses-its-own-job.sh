#!/bin/bash
# A branch is made as the recipe says. While its job waits in the queue, cron runs `kedge archive --kept` for it, into an archive of its own.
# The job then runs and pins two months. The store has not been moved or copied.
# Wrong: from then on the same command is refused for ever, as "the archive of another store", and no month is archived.
# Right (archive.md): a later run adds what is new. With CONTROL=1 cron's first run comes after the job's.
. "$(dirname "$0")/../../lib/lib.sh"
build_rank
job() { timeout -k 10 110 "$K" run --store "$1" --agent "--dir $T/disk --socket $T/agent.sock" --ranks 1 -- ./rank "${@:2}" >log 2>&1; }
new_store
job "$S" p3 p6 && op archive --step 6 warmer || no_setup "$(cat log)"
S=$T/warmer
control || op archive --kept warmer-archive || wrong "nothing is archived before the job has run"
job "$S" p9 p12 || no_setup "$(cat log)"
op archive --kept warmer-archive 2>said || wrong "status $?: $(cat said)"
[ "$(S=warmer-archive steps durable)" = "6 9 12" ] || wrong "the archive has $(S=warmer-archive steps durable)"
right "the branch's months are archived"
