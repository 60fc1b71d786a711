#!/bin/bash
# A diskless job on five racks keeps every tenth step. It has finished, step 40 is durable, and step 30 waits for the slow store.
# The two nodes that hold one rank's shard pause for longer than --restore-wait.
# Wrong: `kedge run` ends all the agents, with the only copies of step 30.
# Right (diskless.md: it waits while only the memory of diskless agents has a checkpoint): step 30 is durable once the nodes wake.
# With CONTROL=1 none pauses.
. "$(dirname "$0")/../../lib/lib.sh" run
unset KEDGE_SOCKET
build_rank
cat >shell <<'END'
case $2 in *"'agent'"*) echo $$ >"$1.pid" ;; esac
exec "$K" local shell --dir "$T/hosts" "$1" "exec $2"
END
run_limit=200 run_flags=(--store "$S" --shell "sh shell" --hosts "h1,h2,h3,h4,h5" --deadline 1h --agent "--diskless --dir= --restore-wait 3s --keep-durable 2,10steps:50")
export KB=1024
run -- ../rank 1 >first 2>&1 || no_setup "$(cat first)"
{ run --agent --drain-rate=1500KB/s -- ../rank 2 durable touchready awaitgo 10 20 30 40 touchsaved durable touchdurable awaitend >second 2>&1; echo $? >status; } & launcher=$!
await test -e ready; mv "$S" ../away; touch go
await test -e saved; mv ../away "$S"
partner=$(ask status "[n['partners'][0] for n in j['nodes'] if n['hello']['name'] == 'h1'][0]")
await test -e durable
touch end
await holds status "not j['run'].get('connected')"
if ! control; then
  # It holds the processes by descriptor, since `kedge run` may end them.
  python3 -S - "$(cat h1.pid)" "$(cat "$partner.pid")" <<'END'
import contextlib, os, pathlib, signal, sys, time
agents, end = [os.pidfd_open(int(pid)) for pid in sys.argv[1:]], time.monotonic() + 60
for number in signal.SIGSTOP, signal.SIGCONT:
    for agent in agents:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(agent, number)
    while time.monotonic() < end and not os.path.exists("status") and "so the agents stay" not in pathlib.Path("second").read_text():
        time.sleep(0.05)
END
fi
wait $launcher
grep -v '^rank' second | cut -c1-400
[[ $(cat status) = 0 && " $(steps durable) " == *" 30 "* ]] || wrong "two nodes only paused, but the status was $(cat status), and the store has the steps $(steps durable)"
right "step 30 is durable"
