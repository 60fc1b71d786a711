#!/bin/bash
# A job has ended, and a purge takes a file of its pin, and one of another old checkpoint.
# Wrong: `kedge list` calls both durable, and `kedge pin` accepts the other one.
# Right (promise 2): both are listed as lost, and the pin is refused, until the files are back.
# With CONTROL=1 nothing is purged.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
KB=4 KEDGE_AGENT_KEEP_DURABLE=3 run -- ../rank p10 durable 20 durable 30 >first 2>&1 || no_setup "$(cat first)"
if ! control; then
  for step in 10 20; do
    file=$(find "$S/checkpoints/$(id_of $step)"-* -name '*.bundle') files+=("$file")
    mv "$file" "$T" || no_setup "no file"
  done
  [ "$(steps lost), $(steps lost --store-only)" = "10 20, 10 20" ] || wrong "$(op list)"
  op pin "$(id_of 20)"; [ $? = 7 ] || wrong "a checkpoint that lacks a file was not refused as lost"
  for file in "${files[@]}"; do mv "$T/${file##*/}" "$file"; done
fi
op pin "$(id_of 20)" && [ "$(steps durable)" = "10 20 30" ] || wrong "with all files there: $(op list)"
right "the list and the pin go by the files"
