#!/bin/bash
# A rank saves 65,536 files of one byte, each in its own directory, which is within the documented limit. A plain kedge_checkpoint
# visits each of them before it returns, which takes over a second. The script counts work, so the machine's speed does not matter.
# Right (P6, C19): the calling thread makes fewer than 65,536 system calls. CONTROL=1 saves 100 files.
# shellcheck source=/dev/null
. "$(dirname "$0")/lib.sh"
most=65536 files=65536; control && files=100
build cc many-files-pause.c -lkedge
cluster up --nodes 2 --racks 2
# The count slows the call down, and it must not be skipped for that.
KEDGE_MAX_STALL=60 on ./model $files $most >log 2>&1 || broken "the program failed: $(cat log)"
calls=$(awk '/^system calls/ { print $3 }' log)
[ "$calls" -lt $most ] && right "the call made $calls system calls"
wrong "the call made $calls system calls or more, to save $files bytes"
