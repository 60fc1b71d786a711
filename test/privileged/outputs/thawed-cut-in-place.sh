#!/bin/bash
# As thawed-restore-cuts, but the program opens its outputs anew for each step, so that the next launch cuts them in place and makes no copy.
# Wrong: the restore that was frozen just before its cut goes on, and cuts step 4 out of the file that the new launch is writing.
# Right: each step once. With CONTROL=1 the node never thaws.
REOPEN=1 exec bash "$(dirname "$0")/thawed-restore-cuts.sh"
