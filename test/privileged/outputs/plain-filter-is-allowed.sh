#!/bin/bash
# What `kedge run --output` prints goes through tee and grep, first into the output itself, and then into a log.
# Right (outputs.md): the first job is refused before any save, and the second finishes. CONTROL=1 tries only the second.
. "$(dirname "$0")/../../lib/lib.sh" run
build announcer.c
set -o pipefail
job() { run --ranks 1 --output rows -- ../model | tee ../all | grep printed >>"$1"; }
control || { ! job rows && [ ! "$(steps durable)" ]; } || wrong "a filter wrote the output"
job ../log && [ "$(xargs <rows)" = "$(seq 10 | xargs)" ] && right "only the filter that writes the output is refused"
wrong "a plain filter was refused"
