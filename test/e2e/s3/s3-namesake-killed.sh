#!/bin/bash
# Two watched jobs on one node have the same bucket and prefix, on different servers.
# Wrong: the second's watcher takes the first job's rank for a leftover of its own, and kills it. Right: the first job is launched once.
. "$(dirname "$0")/../../lib/lib.sh" minio
job() { timeout 240 "$K" run --store "$S" --agent "--dir $T/disk --socket $T/own.sock --listen 127.0.0.1:0" --watch 'r.{step}' --start-from none --check 'true "$@"' "$@"; }
# serve NAME: a new server, in that directory.
serve() { T=$sandbox/$1; mkdir "$T"; cd "$T"; . "$LIB/minio.sh"; S=s3://bucket/${sandbox##*/}; start_minio; new_store; }
serve first
job -- sh -c 'echo launched >>../launches; until [ -e ../done ]; do sleep 0.1; done' >log 2>&1 &
first=$!
await test -s ../launches
serve second
job -- sh -c 'echo state >r.1' || no_setup "the second job fails"
touch ../done; wait $first
[ "$(wc -l <../launches)" = 1 ] || wrong "$(cat ../first/log)"
right "the first job was left alone"
