#!/bin/bash
# `kedge run` has started a job on three hosts through a real ssh. Its own machine loses power, so it closes no connection.
# The user gives `kedge halt`, which stops the ranks, and then the same command on another machine, again and again for 90 s.
# Wrong: the old agents never hear that their launcher is gone. Each try exits with 10, and advises the `kedge halt` that was given.
# Right (docs/run.md on the first node's death): the job resumes.
# CONTROL=1 lets the machine close its connections.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts own-network
. "$HERE/sshd.sh.inc"
build counter.c job/counter
for host in h1 h2 h3; do boot $host; done
printf '%s\n' '#!/bin/sh' 'exec ./counter "$(cat last)" >/dev/null' >model; chmod +x model
echo 1000000 >last
"$K" run "${run_flags[@]}" --shell "ssh -b 127.0.2.1 -F $T/ssh-config" --hosts h1,h2,h3 -- ./model >first 2>&1 &
launcher=$!
await holds status "j['run']['last_id']"

control || nft "add table inet t; add chain inet t in { type filter hook input priority 0; }; add rule inet t in ip saddr 127.0.2.1 drop" || no_setup "nft"
kill -9 $launcher; wait $launcher
op halt
echo 1 >last
resumes() { run --hosts h1,h2,h3 -- ./model >second 2>&1 || { status=$?; sleep 2; false; }; }
within 90 resumes || wrong "for 90 s after a halt, the same command has exited with $status: $(tail -n 1 second)"
right "$(grep resumed second)"
