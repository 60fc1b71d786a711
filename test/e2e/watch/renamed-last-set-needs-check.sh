#!/bin/bash
# As renamed-last-set-falls-back.sh, but the healthy job must end with 0 at its first run, with no --check.
NO_CHECK=1 exec "$(dirname "$0")/renamed-last-set-falls-back.sh"
