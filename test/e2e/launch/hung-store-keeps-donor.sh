#!/bin/bash
# A job has been handed over. Before its heir has resumed, that allocation dies and the store hangs, so no leader answers.
# Wrong: the old `kedge run` takes its wait for the store for a suspension, so --node-wait never runs out, and it holds its nodes to their time limit.
# Right: it stops with 75 after --node-wait, and the user is told. With CONTROL=1 the store refuses connections instead.
. "$(dirname "$0")/../../lib/lib.sh" keeper-job served
rm -r "$S"; serve_store
S=$served
run_flags[1]=$S
new_store
large a --node-wait 10s --notify "echo \$KEDGE_EVENT >>$T/events"
save_up_to a 2
begin b --hosts 'b[1-4]' --take-over -- sleep 1000
says a 'these nodes stay until it has resumed'
says b 'launch 1'
kill "$(control && echo -KILL || echo -STOP)" "$server"
first_at_exit 'kill -KILL "$server"'
# shellcheck disable=SC2046
kill -KILL "$b" $(pgrep -f -- "^$K agent --store .* --take-over") # only this script's processes are in sight
ends a 75
said a 'no leader has answered' && grep -qs gave-up "$T/events" || wrong "the user has heard '$(cat "$T/events")': $(logs)"
right "the old allocation has stopped"
