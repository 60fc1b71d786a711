#!/bin/bash
# No agent runs. The bucket answers each of an export's and a verify's first seven reads of a bundle with 503 SlowDown, which takes them about 3 s.
# Wrong: each command fails with status 8, and has to begin again.
# Right: they wait that out. With CONTROL=1 the bucket refuses nothing.
. "$(dirname "$0")/../../lib/lib.sh" agents
need ruled
for n in 0 1; do agent n$n r$n A --nodes 2; done; up 2
play first n0 1 durable || no_setup "$(cat first)"
stop n0 n1
control || rules 'refuse 7 ^GET .*\.bundle'
op export out || wrong "the export failed"
control || rules 'refuse 7 ^GET .*[.]bundle'
op verify || wrong "the verify failed"
right "both went on"
