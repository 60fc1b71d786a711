#!/bin/bash
# Among a VeloC job's notes, two belong to a colleague. One says that the checkpoint's file is still due at another path.
# The other says that the job has written a file which is in fact the owner's input.
# Wrong: the restart copies the checkpoint to that path, or the next version replaces the input and keeps no copy.
# Right (promise 10): neither is believed. With CONTROL=1 there are no such notes.
. "$(dirname "$0")/../../lib/lib.sh" connector
build veloc_calls.c
cluster up --nodes 2 --racks 2 --plain-store
echo "persistent = $PWD/persistent" >veloc.cfg
notes=persistent/.kedge-writers
job write:f:1 || no_setup "the first run"
read -r _ token _ <"$(find $notes -type f ! -name '*.due' | head -n 1)"
control || { printf '%s 0\n../elsewhere' "$token" >$notes/f-0.due && chown 61002 $notes/f-0.due; } || no_setup "chown"
job restart:f
[ ! -e elsewhere ] || wrong "the checkpoint's file was copied to the path in another user's note"

echo precious >f.0
control || find $notes -type f -exec truncate -s 0 {} + -exec chown 61002 {} + || no_setup "chown"
KEDGE_REPLACE=$(id_of 1) job write:f:2 || no_setup "the last run"
grep -rqs precious . || wrong "on another user's word, the owner's file was replaced with no copy"
right "the notes were not believed"
