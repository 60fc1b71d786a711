#!/bin/bash
# The agent of a working node stands still until the leader lists it as down, and for 2 s more. Then so does the leader's own. Their hosts answer throughout.
# Wrong: each is taken for dead, and the job is launched again.
# Right (docs/reference/faults.md): the job waits for them, and goes on. One that stands still for good is given up. With CONTROL=1 only that happens.
# Takes about 30 s
. "$(dirname "$0")/../../lib/lib.sh" followed
build ailing.c
cluster up --nodes 3 --racks 3
signal_agent() { kill -"$1" "$(pgrep -f "kedge agent .*$T/k/run/sockets/$2")" || no_setup "no agent on $2"; }
is_down() { holds status "any(n['hello']['name'] == '$1' and not n['up'] for n in j['nodes'])"; }
follower() { ask status "[n['hello']['name'] for n in j['nodes'] if n['hello']['name'] != j['leader']][0]"; }
saves() { grep -c 'saved step' log; }
has_saved() { [ "$(saves)" -ge "$1" ]; }
stall() {
  signal_agent STOP "$1"
  await is_down "$1"
  sleep 2
  signal_agent CONT "$1"
  within 100 has_saved $(($(saves) + 3)) || wrong "the job does not go on after the stall of $1: $(story)"
  [ "$(launches)" = 1 ] || wrong "the stall of $1 has cost a launch: $(story)"
}
begin --ranks 3 -- ./model
await has_saved 2
await holds status "sum(n['voter'] for n in j['nodes']) == 3"
control || { stall "$(follower)"; stall "$(ask status "j['leader']")"; }
victim=$(follower)
signal_agent STOP "$victim"
expect "lost $victim"
signal_agent CONT "$victim"
expect ' launch 2: '
touch finish; ends 0
right "only the stall that did not end has cost a launch"
