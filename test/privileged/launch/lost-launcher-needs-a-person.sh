#!/bin/bash
# `kedge run` has started a job on three hosts through a real ssh. Step 3 is saved, and the drain has not got to it. Its machine loses power,
# so it closes no connection. The model never asks for advice, and has a child that left its group.
# Wrong: the agents and ranks stay for ever, even after `kedge halt`, and the same command is refused.
# Right (docs/reference/lost-launcher.md): with no command from anybody, step 3 becomes durable and nothing is left. The job then resumes on another host.
# CONTROL=1 lets the machine close its connections.
# Takes about 50 s.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts own-network
. "$HERE/sshd.sh.inc"
build_rank
for host in h1 h2 h3 h4; do boot $host; done
printf '%s\n' '#!/bin/sh' '(setsid sleep 12345 &)' 'exec ../rank 1 durable 2 3 touchsaved awaitnever' >model; chmod +x model
"$K" run "${run_flags[@]}" --shell "ssh -b 127.0.2.1 -F $T/ssh-config" --hosts h1,h2,h3 --agent "--drain-rate 500kB/s" -- ./model >first 2>&1 &
launcher=$!
await test -e saved
control || nft "add table inet t; add chain inet t in { type filter hook input priority 0; }; add rule inet t in ip saddr 127.0.2.1 drop" || no_setup "nft"
kill -9 $launcher; wait $launcher 2>/dev/null

nothing_is_left() { ! pgrep -f '^\.\./rank |^sleep 12345|^[^ ]*kedge (agent|tether) ' >left; } # only this script's processes are in sight
within 150 nothing_is_left || wrong "processes are left: $(ps -o args= -p "$(paste -sd, left)" | cut -c1-80)"
[[ $(steps durable --store-only) == *3 ]] || wrong "the store has only step $(steps durable --store-only)"
run --hosts h4 --ranks 3 -- ../rank >second 2>&1 || wrong "the job does not resume: $(cat second)"
grep -q 'restored step 3' second || wrong "$(cat second)"
right "the job ended by itself, and resumed from step 3"
