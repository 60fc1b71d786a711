#!/bin/bash
# `kedge run --fall-back` goes back to a checkpoint that only the nodes have, while the store is down.
# Right (faults.md: rollbacks wait for the store): nothing is restored meanwhile. Then the job resumes from there, and what it left is a durable pin.
# With CONTROL=1 the store is mended at once.
# Takes about 30 s.
. "$(dirname "$0")/../../lib/lib.sh"
spoil() { :; }
. "$HERE/fall-back.sh.inc"
