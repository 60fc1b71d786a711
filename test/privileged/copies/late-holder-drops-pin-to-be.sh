#!/bin/bash
# Step 20 is saved on 28 nodes ahead of a slow store, and only some of them keep its record. With no agents, the operator runs
# `kedge rollback --step 10 --pin-newer`. In the next allocation the nodes with no record come first, the job saves on them, and the others then join.
# Wrong: the first nodes drop their copies of step 20, so the checkpoint that --pin-newer was to keep is gone, and nothing says so.
# Right (promises 11 and 13): step 20 is pinned and becomes durable, or `kedge drain --wait` fails.
# With CONTROL=1 all nodes join before the job resumes.
# Takes about 60 s.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=64 GOMAXPROCS=1
all=$(echo n{0..27})
start() { for n in $2; do agent $n r$((${n#n} % 4)) "$1" --restore-wait 3s "${@:3}"; done; }
start one "$all"; up 28
play first "$all" 10 durable || no_setup "$(cat first)"
stop $all; start two "$all" --drain-rate 10KB/s; up 28
play second "$all" 20 || no_setup "$(cat second)"
stop $all
early='' late=''
for n in $all; do if has_record "$(saved_id second 20)" $n; then late+=" $n"; else early+=" $n"; fi; done
bundles() { find "$@" -name '*.bundle' -newer first -printf '%f\n' | sort -u; }
only=$(comm -23 <(bundles $early) <(bundles $late) | head -n 1)
[ -n "$only" ] || no_setup "the nodes with the record have every bundle"
op rollback --step 10 --pin-newer || no_setup "no rollback"
start three "$early"; up $(wc -w <<<"$early")
control && { start three "$late"; up 28; }
places=$(yes $early | xargs -n 1 2>/dev/null | head -n 28 | sort | xargs)
play third "$places" 11 durable 12 durable || no_setup "$(cat third)"
dropped() { [ -z "$(find $early -name "$only")" ]; }
control || { within 45 dropped; start three "$late"; up 28; }
kept() { op drain --wait; status=$?; [ $status != 0 ] || [[ " $(steps durable) " == *" 20 "* ]]; }
within 15 kept >/dev/null && right "step 20 is kept, or its loss is told"
wrong "the store has steps $(steps durable), and drain --wait gives $status"
