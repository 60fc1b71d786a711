#!/bin/bash
# A diskless job runs on three racks through a real ssh. Step 3 is saved, and the store is slow. The ssh connections are reset, as by
# a firewall between `kedge run` and the hosts. No host fails, `kedge run` lives, and new connections work at once.
# Wrong: every agent exits with its connection, and drops the only copies. The job is relaunched from step 1, and ends with 0.
# Right (promise 1): the job resumes from step 3.
# CONTROL=1 resets only the connections to one host.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts own-network
. "$HERE/sshd.sh.inc"
build_rank
for host in h1 h2 h3; do boot $host; done
cat >model <<'END'
#!/bin/sh
[ "$KEDGE_LAUNCH" != 1 ] || exec ../rank 1 durable 2 3 awaitnever
exec ../rank
END
chmod +x model
run --hosts h1,h2,h3 --agent "--diskless --dir= --drain-rate 100kB/s" -- ./model >out 2>log &
launcher=$!
await grep -q "^rank 0 saved step 3" out
hosts=127.0.1.0/24; ! control || hosts=127.0.1.2
ss -K dst "$hosts" dport = :22 | grep -q ESTAB || no_setup "no connection was reset"
wait $launcher; status=$?
cat log out
step=$(sed -n 's/^rank 0 restored step \([1-9]\).*/\1/p' out | tail -n 1)
[ -n "$step" ] || no_setup "the job was not relaunched"
[ "$step" = 3 ] || wrong "step 3 was saved and no host failed, but the job resumed from step $step, and ended with $status"
right "the job resumed from step 3"
