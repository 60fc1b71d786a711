#!/bin/bash
# As peak.sh, with state that does not compress.
. "$(dirname "$0")/../../lib/lib.sh"
NOISE=1 MIB=${MIB:-128} bash "$HERE/peak.sh"
