#!/bin/bash
# As watch-drift-without-rank.sh, but with a command as --check. No set is then held back, so only the rule for a finished set keeps the torn one out.
CHECK='[ $# = 2 ] || [ -n "$CONTROL" ]' exec bash "$(dirname "$0")/watch-drift-without-rank.sh"
