#!/bin/bash
# With no agents running, as for a backup, a durable checkpoint's manifest is damaged, and its .copy is good. (FILE=log: the newest log entry.)
# Wrong: `kedge verify` says "is intact" and exits with 0, though the checkpoint now hangs on one file. With agents it reports the same damage.
# Right (`kedge verify --help`: "Read every copy ... If no cluster runs, the store's copies are read from here ... The exit status is 7 if
# damage is left"). CONTROL=1 damages a bundle instead.
. "$(dirname "$0")/../../lib/lib.sh" pair
pair_up && pair_job 10 durable >log && pair_down || no_setup "$(cat log)"
files=("$S"/checkpoints/*/manifest-*[0-9]); [ "$FILE" != log ] || files=("$S"/log/*[0-9]); [ -z "$CONTROL" ] || files=("$S"/checkpoints/*/00/*.bundle)
flip "${files[-1]}" -40 || no_setup "no file"
op verify --store-only && wrong "${files[-1]#"$S"/} is damaged, and verify exits with 0"
right "the damage is reported"
