#!/bin/bash
# A backup lacks a file of its newest checkpoint. It is put back, and the operator runs `kedge recover`, first with no agents and then with some.
# Wrong: the checkpoint is listed as durable, and nothing says that the job cannot resume from it.
# Right (promise 2): it is not called durable, and the whole ones are.
# With CONTROL=1 nothing is missing.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=64
states() { op "$@" --json | python3 -c "import json,sys; print(*[c['step'] for c in json.load(sys.stdin) if c['state'] == 'durable'])"; }
agent a0 r0 A --nodes 1 --keep-durable 3; up 1
play first a0 10 durable 20 durable 30 durable || no_setup "the first run: $(cat "$T/first")"
stop a0
lose() { [ -n "$CONTROL" ] || rm "$S/checkpoints/$(saved_id first "$1")"-*/00/*.bundle || no_setup "no bundle"; }
lose 30
got="$(states recover), $(states list --store-only)"
lose 10
agent b0 r0 B --nodes 1 --restore-wait 3s; up 1
got+=", $(states recover)"
echo "durable: $got"
[ -n "$CONTROL" ] && want="10 20 30, 10 20 30, 10 20 30" || want="10 20, 10 20, 20"
[ "$got" = "$want" ]
