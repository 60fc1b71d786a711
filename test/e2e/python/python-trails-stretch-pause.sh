#!/bin/bash
# A Python model protects 7 kB, the positions of 300 bodies, and each body keeps a list of its earlier positions. The lists are leads of the guard against swaps,
# which reads all that a lead holds with no budget. So a checkpoint call grows to seconds, while status().pause_s reports a millisecond.
# Right (P6, B15): the pause does not grow with what is not protected. With CONTROL=1 the lists are empty at the restore.
. "$(dirname "$0")/../../lib/lib.sh" local
trail=begun; control && trail=empty
cluster up --nodes 2 --racks 2
on /usr/bin/python3 "$HERE/python-trails-stretch-pause.py" $trail >log 2>&1 || no_setup "$(cat log)"
read -r first last <log
[ "$last" -lt 500 ] || [ "$last" -lt $((10 * first)) ] && right "the calls took $first and $last ms of processor time"
wrong "the first call took $first ms of processor time, and that of step 1000 took $last ms"
