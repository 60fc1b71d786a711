#!/bin/bash
# A user rehearses a model that forgets a sum, and leaves hidden files out with --ignore '.*'.
# Wrong: the pattern matches the working directory itself, so nothing is compared.
# Right: the verdict is BAD RESTART. With CONTROL=1 the pattern is '.?*'.
. "$(dirname "$0")/../../lib/lib.sh" run
build means.c job/means
timeout -k 10 280 "$K" rehearse --ignore ".${CONTROL:+?}*" -- ./means 80 40 mean >../said 2>&1
[ $? = 20 ] || wrong "$(cat ../said)"
right "the bad restart is found"
