#!/bin/bash
# OLD is release 0.3.0. See adoption.sh.inc.
. "$(dirname "$0")/../../lib/lib.sh" local statistics
. "$HERE/adoption.sh.inc"
