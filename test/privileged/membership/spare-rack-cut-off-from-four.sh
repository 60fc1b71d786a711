#!/bin/bash
# As spare-rack-cut-off.sh, with only four working nodes beside the two spares.
# Takes about 50 s.
WORKERS=4 exec "$(dirname "$0")/spare-rack-cut-off.sh"
