#!/bin/bash
# A rank saves 65,536 files of one byte, each in its own directory, which is within the documented limit. A plain kedge_checkpoint
# lists them all, may use up its max_stall so and be skipped, and then deletes them all before it returns.
# Only the calling thread's CPU time counts, so a busy machine does not matter, but a very fast one may pass.
# Right (P6, C19): at least one of three calls takes under 0.6 s. CONTROL=1 saves 100 files.
# shellcheck source=/dev/null
. "$(dirname "$0")/lib.sh"
files=65536; control && files=100
build cc many-files-pause.c -lkedge
cluster up --nodes 2 --racks 2
on ./model $files >log 2>&1 || broken "the program failed: $(cat log)"
cat log
least=$(awk '/^call/ { print $4 }' log | sort -n | head -1)
[ "$least" -lt 600 ] && right "a call took $least ms"
wrong "every call kept the rank busy for $least ms or more, to save $files bytes"
