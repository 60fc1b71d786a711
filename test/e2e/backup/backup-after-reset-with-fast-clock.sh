#!/bin/bash
# As backup-after-reset.sh, but a clock was once fast. So the nodes' records have higher IDs than the store gives once it is back.
FAST_CLOCK=1 exec bash "$(dirname "$0")/backup-after-reset.sh"
