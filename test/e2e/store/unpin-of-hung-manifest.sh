#!/bin/bash
# Both copies of an old pin's manifest give no answer. Here they are named pipes. No agents run.
# Wrong: `kedge unpin` waits for them until its time is up, so the pin cannot be given up.
# Right (store.md): it needs no manifest. With CONTROL=1 the files give errors.
# Takes about 45 s.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank job/rank
run --ranks 1 -- ./rank p10 durable 20 durable 30 >log 2>&1 || no_setup "$(cat log)"
id=$(id_of 10)
for file in "$S/checkpoints/$id"-*/"manifest-$id"*; do
  rm "$file"; if control; then ln -s "$file" "$file"; else mkfifo "$file"; fi
done
op_limit=100
op unpin "$id" >said 2>&1 || wrong "the unpin gave $?: $(cat said)"
right "$(cat said)"
