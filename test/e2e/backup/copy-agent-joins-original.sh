#!/bin/bash
# Agents are started by hand, on a fixed port. A store is copied with cp -r, and an experiment runs on the copy, on node a.
# Node a then goes back to the real job, and the experiment moves to node c. Its agent follows the copy's old lease to node a,
# and joins the real job's cluster. The experiment's ranks then restore the real job's state, and their checkpoints replace its own.
# Right ("A copy of the store counts as a job of its own"; promise 3): the real store is left alone.
# CONTROL=1 gives the real job another port.
# Takes about 50 s.
. "$(dirname "$0")/../../lib/lib.sh" pair
new_store "$T/real"
net=127.$((RANDOM % 200 + 20)).$((RANDOM % 250))
agent() { # STORE NODE ADDRESS
  "$K" agent --store "$T/$1" --name "$2" --domain "$2" --dir "$T/$2" --socket "$T/$1-$2.s" --listen "$3" --restore-wait 2s >>agents.log 2>&1 &
}
listens() { [ -S "$T/$1.s" ]; }
rank() { # STORE NODE WORD...
  within 120 listens "$1-$2" && KEDGE_STORE=$T/$1 KEDGE_SOCKET=$T/$1-$2.s KEDGE_RUN=r$SRANDOM KEDGE_RANK=0 KEDGE_SIZE=1 timeout "${limit:-110}" ./rank "${@:3}"
}
agent real a "$net.1:7400"; rank real a 100 durable || no_setup "the first run"; terminate_all; rm -f ./*.s
cp -r real copy
agent copy a "$net.1:7400"; TAG=1 rank copy a 110 durable || no_setup "the experiment"; terminate_all; rm -f ./*.s
port=7400; [ -z "$CONTROL" ] || port=7500
agent real a "$net.1:$port"; rank real a 200 durable 300 durable || no_setup "the second run"
agent copy c "$net.3:7400"
[ -z "$CONTROL" ] || { within 120 listens copy-c; S=$T/copy; op recover >/dev/null 2>&1; }
limit=30 TAG=1 rank copy c +1 saved +2 saved +3 saved sleep2 >said; cat said # it may wait for ever for its own nodes
S=$T/real; op list; op verify --store-only; whole=$?
after=$(steps durable --store-only)
[ "$after" = "200 300" ] && [ $whole = 0 ] && ! grep -q 'step 300' said && right "the real store still has steps $after"
wrong "the experiment ran in the real job's cluster; the real store had steps 200 300, and has $after"
