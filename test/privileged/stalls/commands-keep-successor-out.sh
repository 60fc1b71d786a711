#!/bin/bash
# An allocation has ended. An operator's script runs `kedge pin` over and over, while the next allocation starts with --take-over.
# Wrong: each command claims an epoch, which restarts the new agents' wait, so the job does not go on.
# Right (promise 16): they take the job, and it resumes.
# CONTROL=1 leaves the commands out.
. "$(dirname "$0")/../../lib/lib.sh" agents
for n in a b; do agent $n "r$n" A --nodes 2 --restore-wait 2s; done; up 2
play first a 10 durable || no_setup "the first run: $(cat first)"
launch old a sleep600
await said old restored
for n in c d; do agent $n "r$n" B --nodes 2 --restore-wait 2s --take-over; done
await holds status "sum(len(s['nodes']) for s in j['successors']) == 2"
id=$(saved_id first 10)
kill -STOP "${pid[c]}" "${pid[d]}" # so that a command comes first
stop a b; crash
within 120 op pin "$id" || no_setup "no pin"
control || while true; do op pin "$id"; sleep 0.5; done >pins.log 2>&1 &
kill -CONT "${pid[@]}"
within 60 are_up 2 || wrong "the new agents have not started after 60 s and $(grep -c 'no agents are running' pins.log) commands"
play second c
[ "$(restored second)" = 10 ] || wrong "$(cat second)"
right "the job resumed"
