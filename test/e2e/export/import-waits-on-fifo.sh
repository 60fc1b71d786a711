#!/bin/bash
# In place of each of an export's lists in turn, there is a FIFO.
# Wrong: `kedge import` waits for ever, even after SIGTERM.
# Right: it names the file. With CONTROL=1 there is a directory.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
run -- ../rank 10 >log 2>&1 && op export out || no_setup "no export"
for list in $(find out -name '*.json'); do
  mv "$list" kept
  if control; then mkdir "$list"; else mkfifo "$list"; fi
  timeout -k 1 60 "$K" import --store "$S" out >said 2>&1
  grep -q "$list" said || wrong "$list: $(cat said)"
  rm -d "$list"; mv kept "$list"
done
right "each is refused"
