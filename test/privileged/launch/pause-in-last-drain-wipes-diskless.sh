#!/bin/bash
# A diskless job on five racks has saved step 3 and finished, and has an hour to its deadline. During the last drain, the two nodes that
# hold one rank's shard pause for longer than --restore-wait, which is 30 s by default and 3 s here. They lose nothing, and --node-wait is 10 minutes.
# Wrong: `kedge run` gives the drain up at once, and ends all the agents with the only copies. The next run resumes from step 1.
# Right (diskless.md: it waits while only the memory of diskless agents has a checkpoint): step 3 is durable once the nodes wake.
# With CONTROL=1 only one of them pauses.
. "$(dirname "$0")/../../lib/lib.sh" run
unset KEDGE_SOCKET
build_rank
cat >shell <<'END'
case $2 in *"'agent'"*) echo $$ >"$1.pid" ;; esac
exec "$K" local shell --dir "$T/hosts" "$1" "exec $2"
END
run_limit=200 run_flags=(--store "$S" --shell "sh shell" --hosts "h1,h2,h3,h4,h5" --deadline 1h --agent "--diskless --dir= --restore-wait 3s")
export KB=1024
run -- ../rank 1 >first 2>&1 || no_setup "$(cat first)"
{ run --agent --drain-rate=200KB/s -- ../rank 3 touchsaved awaitend >second 2>&1; echo $? >status; } & launcher=$!
await test -e saved
partner=$(ask status "[n['partners'][0] for n in j['nodes'] if n['hello']['name'] == 'h1'][0]")
touch end
await grep -q 'draining checkpoint' second
paused=("$(cat h1.pid)"); control || paused+=("$(cat "$partner.pid")")
# It holds the processes by descriptor, since `kedge run` may end them.
python3 -S - "${paused[@]}" <<'END'
import contextlib, os, signal, sys, time
agents, end = [os.pidfd_open(int(pid)) for pid in sys.argv[1:]], time.monotonic() + 45
for number in signal.SIGSTOP, signal.SIGCONT:
    for agent in agents:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(agent, number)
    while time.monotonic() < end and not os.path.exists("status"):
        time.sleep(0.05)
END
wait $launcher
run -- ../rank >next 2>&1
grep -v '^rank' second next | cut -c1-400
grep -q 'restored step' next || no_setup "the next run has not restored"
grep -q 'restored step 3' next || wrong "two nodes only paused, but the status was $(cat status), and the next run $(grep -om1 'restored step [0-9]*' next)"
right "the next run resumed from step 3"
