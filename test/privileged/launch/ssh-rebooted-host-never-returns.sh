#!/bin/bash
# A job with no spare runs on three hosts through a real ssh. One loses power, so it closes no connection, and is back within seconds.
# Wrong: the ssh of its old agent waits in silence, so no new agent is started there. The job idles for all of --node-wait, and stops.
# Right (`--node-wait`): the host gets an agent, and the job resumes and finishes.
# CONTROL=1 has the host close its connections as it goes down.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts own-network
. "$HERE/sshd.sh.inc"
build_rank
for host in h1 h2 h3; do boot $host; done
cat >model <<'END'
#!/bin/sh
[ "$KEDGE_LAUNCH" != 1 ] || exec ../rank 1 durable awaitnever
exec ../rank 2
END
chmod +x model
run_limit=240
run --hosts h1,h2,h3 --node-wait 90s -- ./model >out 2>log &
launcher=$!
await grep -q "^rank 0 durable step 1" out

control || nft "add table inet t; add chain inet t in { type filter hook input priority 0; }; add rule inet t in ip saddr 127.0.1.3 drop" || no_setup "nft"
echo 1 >/proc/sys/net/ipv4/tcp_orphan_retries
kill -9 "${host_pid[h3]}"
has_forgotten() { [ -z "$(ss -Htn src 127.0.1.3)" ]; }
await has_forgotten
await grep -q "waiting for h3 to return" log
control || nft delete table inet t
boot h3; back=$SECONDS

wait $launcher; status=$?
cat log out
[ $status = 0 ] || wrong "h3 had answered ssh for $((SECONDS - back)) s when kedge run exited with $status: $(tail -n 1 log)"
right "the job resumed on h3, and finished"
