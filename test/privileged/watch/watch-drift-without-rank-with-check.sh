#!/bin/bash
# As watch-drift-without-rank.sh, but with a command as --check. That answers for the number of files, so the later sets that it fails must not vouch for the torn one.
CHECK='[ $# = 2 ] || [ -n "$CONTROL" ]' exec bash "$(dirname "$0")/watch-drift-without-rank.sh"
