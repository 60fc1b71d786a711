#!/bin/bash
# As slow-rank-torn.sh, but with a command as --check. No set is then held back, so only the rule for a finished set keeps the torn one out.
CHECK='test -s "$1"' exec bash "$(dirname "$0")/slow-rank-torn.sh"
