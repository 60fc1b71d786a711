#!/bin/bash
# `kedge run` has started a job on three hosts through a real ssh. Its own machine loses power, so it closes no connection.
# The ranks then end, as they do without their mpirun. As the manual says, the user gives `kedge halt`, and runs the job again, for 90 s.
# Wrong: the halt is refused, since no run is going on, so the old agents stay for ever. Each try exits with 10, and advises `kedge halt`.
# Right (hosts.md on a launcher that dies in silence): the old agents end, and the job resumes.
# With CONTROL=1 the halt comes before the ranks end.
# Takes about 110 s.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts own-network
. "$HERE/sshd.sh.inc"
build_rank
for host in h1 h2 h3; do boot $host; done
"$K" run "${run_flags[@]}" --shell "ssh -b 127.0.2.1 -F $T/ssh-config" --hosts h1,h2,h3 -- ../rank 1 durable touchsaved awaitend >first 2>&1 &
launcher=$!
await test -e saved

nft "add table inet t; add chain inet t in { type filter hook input priority 0; }; add rule inet t in ip saddr 127.0.2.1 drop" || no_setup "nft"
kill -9 $launcher; wait $launcher 2>/dev/null
await holds status "not j['supervised']"
! control || op halt
touch end
await holds status "not j['run']['connected']"
op halt; echo "halt gives $?"
resumes() { run --hosts h1,h2,h3 -- ../rank 2 >second 2>&1 || { status=$?; sleep 2; false; }; }
within 90 resumes || wrong "for 90 s after a halt, the same command has exited with $status: $(tail -n 1 second)"
right "$(grep resumed second)"
