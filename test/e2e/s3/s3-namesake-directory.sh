#!/bin/bash
# Two jobs have the same bucket and prefix, on different servers, and take turns in one restart directory. Both are at the same ID.
# Wrong: the first saves what the second has left there, as if it continued its own work. Right (promise 12): it is refused, until it restores.
# With CONTROL=1 it restores first.
. "$(dirname "$0")/../../lib/lib.sh" minio
export KEDGE_STORE=$S
files=$sandbox/files
# serve NAME: a new server, with an agent, and a checkpoint that has that name.
serve() {
  T=$sandbox/$1; mkdir -p "$T" "$files"; . "$LIB/minio.sh"; start_minio; new_store
  s3_request PUT "bucket/job/lease/$fast_epoch" -d "" || no_setup "no lease" # as clock_was_fast does, so that both jobs get the same IDs
  export KEDGE_SOCKET=$T/agent.sock
  timeout 300 "$K" agent --dir "$T/disk" --name node --domain rack --listen 127.0.0.1:0 >"$T/log" 2>&1 &
  await test -S "$KEDGE_SOCKET"
  at=$("$K" files restore --as-is "$files") && echo "$1" >"$files/state" && save || no_setup "$(cat "$T/log")"
}
save() { at=$("$K" files save --after "$at" "$files"); }
serve first
(trap end_all EXIT; own=$at; serve second; [ "$at" = "$own" ]) || no_setup "the jobs are not at one ID"
control || { ! (save 2>said) && grep -q 'belongs to the store' said; } || wrong "the second job's files were saved as the first's: $(cat said)"
at=$("$K" files restore "$files") && [ "$(cat "$files/state")" = first ] && save || wrong "the first job cannot go on"
right "each job has its own files"
