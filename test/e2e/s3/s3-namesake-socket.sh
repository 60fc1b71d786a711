#!/bin/bash
# Two jobs on one node have the same bucket and prefix, on different servers, and one socket, as they do by default.
# Wrong: a rank of the second saves into the first's store. Right: its agent and its rank are refused, and the first job's rank is served.
. "$(dirname "$0")/../../lib/lib.sh" minio
export KEDGE_SOCKET=$sandbox/agent.sock KEDGE_STORE=$S
# serve NAME: a new server, in that directory.
serve() { T=$sandbox/$1; mkdir -p "$T/files"; cd "$T"; . "$LIB/minio.sh"; start_minio; new_store; }
agent() { timeout 300 "$K" agent --dir "$T/disk" --name node --domain rack --listen 127.0.0.1:0; }
save() { local at; at=$(timeout 240 "$K" files restore files) && echo state >files/state && timeout 240 "$K" files save --after "$at" files; }
serve first
agent >log 2>&1 &
await test -S "$KEDGE_SOCKET"
(
  trap end_all EXIT
  serve second
  agent >../agent.out 2>&1
  save >../rank.out 2>&1
)
grep -q 'another agent listens' ../agent.out || wrong "the second agent: $(cat ../agent.out)"
grep -q 'on another server' ../rank.out || wrong "the second job's rank: $(cat ../rank.out)"
save >out 2>&1 || wrong "the first job's rank: $(cat out)"
right "$(cat ../rank.out)"
