#!/bin/bash
# A site gives the agents a fixed port (--listen). A store is copied with cp -r for an experiment, which runs and ends.
# The real job then runs again. `kedge reset --yes --store COPY` goes to the real job's leader, and deletes its checkpoints.
# Right ("A copy of the store counts as a job of its own"): the real store keeps its checkpoints.
# CONTROL=1 runs the experiment on another port.
. "$(dirname "$0")/../../lib/lib.sh" pair
new_store "$T/real"
ip=127.$((RANDOM % 200 + 20)).$((RANDOM % 250)).$((RANDOM % 250 + 1))
run() { # STORE PORT WORD...
  exec timeout -k 5 100 "$K" run --store "$T/$1" --ranks 1 --max-failures 1 --agent "--dir $T/disk --listen $ip:$2" -- "$T/rank" "${@:3}" >>log 2>&1
}
port=7400; [ -z "$CONTROL" ] || port=7500
(run real 7400 p100 durable 200 durable) || no_setup "$(cat log)"
cp -r real copy
(TAG=1 run copy $port 210 durable) || no_setup "$(cat log)"
run real 7400 300 durable touchready awaitend &
within 120 test -e ready || no_setup "$(cat log)"
S=$T/real; before=$(steps durable --store-only)
[ "$before" = "100 200 300" ] || no_setup "the real store has $before"
S=$T/copy; op reset --yes; echo "the copy now has steps: $(steps durable --store-only)"
S=$T/real; after=$(steps durable --store-only); touch end
[ "$after" = "$before" ] && right "the real store still has steps $after"
wrong "after a reset of the copy, the real store has steps [$after], where it had [$before]"
