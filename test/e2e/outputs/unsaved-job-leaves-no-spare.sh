#!/bin/bash
# A job finishes under `kedge run` before its first checkpoint, and another time after it.
# Right (outputs.md): the first leaves only its output. The second keeps the spare, since it can be resumed.
. "$(dirname "$0")/../../lib/lib.sh" run statistics
build statistics.c
export HOW=path
run --ranks 1 -- ../model 4 || no_setup "status $?"
has_rows 4 stats.0000
[ "$(ls -A)" = stats.0000 ] || wrong "it left $(ls -A)"
run --ranks 1 -- ../model 5 || no_setup "status $?"
[ -s stats.0000.kedge-spare ] || wrong "saved rows have no spare"
right "only saved rows have a spare"
