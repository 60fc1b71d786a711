#!/bin/bash
# A server that was sound when the store was made and used begins to ignore If-None-Match.
# Right: `kedge init`, an agent that only joins, `kedge run` and a command that writes the log all refuse it, and say why.
. "$(dirname "$0")/../../lib/lib.sh" gateway agents
start_minio; gateway g; AWS_ENDPOINT_URL=$(cat g.url)
refuses() { ! timeout 100 "$K" "$@" >out 2>&1 && grep -q 'ignores If-None-Match' out || wrong "kedge $1: $(tail -n 3 out)"; }
agent n0 a one; agent n1 b one; up 2
play first "n0 n1" 1 durable || no_setup "$(cat first)"
touch g.ignores
refuses agent --store "$S" --name n2 --domain c --allocation one --dir "$T/n2" --socket "$T/n2.sock" --listen 127.0.0.1:0
stop n0 n1
refuses init s3://bucket/second
refuses run --store "$S" --agent "--dir $T/disk --socket $T/own.sock" -- ./rank +1
refuses pin --store "$S" "$(saved_id first 1)"
right "each refused the server"
