#!/bin/bash
# `kedge run --shell ssh -- ./model < input` gives rank 0 /dev/null for its standard input, with no word. A model with defaults runs with those, and exits with 0.
# Right (launching.md: "If standard input is a file, each launch reads it from the start"): it gets the file.
# CONTROL=1 runs it on this machine, with no --shell.
. "$(dirname "$0")/../../lib/lib.sh"
new_store
export KEDGE_SOCKET=$T/own.sock
printf '%s\n' 'exec sh -c "$2"' > shell
echo 42 > input
remote=(--hosts h1 --shell "sh $T/shell"); [ -n "$CONTROL" ] && remote=()
timeout -k 10 110 "$K" run --store "$T/store" "${remote[@]}" --agent "--dir $T/disk --domain here --listen 127.0.0.1:0" -- sh -c 'read x; echo ${x:-default} > result' <input >log 2>&1; rc=$?
cat log
[ $rc = 2 ] && grep -qi input log && wrong "the input was refused"
[ -e result ] || no_setup
[ $rc = 0 ] && [ "$(cat result)" = 42 ] && right "it read its input"
wrong "exit $rc, and the model ran with the $(cat result), not 42"
