#!/bin/bash
# In an ssh session, a user runs a diskless job under `timeout --foreground`, as docs/run.md advises. Step 3 is saved, and the store is slow.
# The session drops, once. The shell sends SIGHUP to its job, the kernel does so again as the shell exits, and timeout passes on each.
# Wrong: Kedge counts those as a user's second and third signal, abandons the drain and ends the agents. Step 3 is gone.
# Right: a hang-up is one request to stop, so step 3 becomes durable.
# The shell's exit and timeout's signals are slowed, since signals that come together merge, as they now and then do.
# CONTROL=1 sends one SIGHUP to `kedge run` in place of the hang-up.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts own-network
. "$HERE/sshd.sh.inc"
build_rank
for host in h1 h2 h3; do boot $host; done
mkfifo keys
ssh -tt -F "$T/ssh-config" h1 'exec bash --noprofile --norc -li' <keys >screen 2>&1 &
session=$!
exec 7>keys
echo "trap 'sleep 1' EXIT; cd $T/job; timeout --foreground 1h $K run ${run_flags[*]@Q} --hosts h2,h3 --stop-wait 5s" \
  "--agent '--diskless --dir= --drain-rate 100kB/s' -- ../rank 1 durable 2 3 awaitnever >log 2>&1" >&7
await grep -q "^rank 0 saved step 3" log
{ launcher=$(pgrep -f "^$K run --store $S ") && wrapper=$(ps -o ppid= "$launcher"); } || no_setup "no kedge run"

if control; then
  kill -HUP "$launcher"
else
  strace -o /dev/null -e inject=kill:delay_enter=300ms -p $((wrapper)) &
  await is_traced $((wrapper))
  kill -9 $session
fi
await test ! -e "/proc/$launcher"
grep -v ^rank log
durable=$(steps durable --store-only)
[[ $durable == *3 ]] || wrong "step 3 was saved, and after one hang-up only step $durable is left: $(tail -n 1 log)"
right "step 3 is durable"
