#!/bin/bash
# A program has a region and a file. Its agent stalls, so a required call fails with KEDGE_ETIMEOUT, and the program tries again with the same step.
# The failed call has deleted the file and forgotten that it was asked for, so the second try is saved and durable without it.
# Right (docs/integrate.md: "If the call fails, its files stay for a second try with the same step"; promises 3 and 12): the restore
# has the file, of either step. CONTROL=1: the agent does not stall.
. "$(dirname "$0")/../../lib/lib.sh" local
build retry-saves-no-files.c
cluster up --nodes 2 --racks 2
# The rank is not started by `kedge local exec`, so that it does not freeze with its agent.
socket=$(on printenv KEDGE_SOCKET) && store=$(on printenv KEDGE_STORE) || no_setup "no socket"
model() { KEDGE_SOCKET=$socket KEDGE_STORE=$store KEDGE_RUN=$1 KEDGE_RANK=0 KEDGE_SIZE=1 KEDGE_REQUIRED_TIMEOUT=2 timeout -s KILL 110 ./model "${@:2}"; }
model first >log 2>&1 &
await test -e ready
control || cluster freeze node0
touch go
control || { await grep -q 'call 2 failed' log; cluster thaw node0; }
touch back
wait $! || no_setup "$(cat log)"
model second read >>log 2>&1 || no_setup "$(cat log)"
cat log
grep -Eq '^restored step (1 with field 1|2 with field 2)$' log && right "$(tail -1 log)"
wrong "$(tail -1 log)"
