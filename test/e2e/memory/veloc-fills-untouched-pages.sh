#!/bin/bash
# A VeloC program uses 8 MiB of a region of 128, and restarts with VELOC_Recover_mem.
# Wrong: that call writes zeros over all of the region. Under `ulimit -v`, the restart fails and names no limit.
# Right: the resumed rank has at most 16 MiB more than the first, other bytes still get their zeros, and the error names the limit.
. "$(dirname "$0")/../../lib/lib.sh" agents
build veloc-sparse.c rank
: >veloc.cfg
agent n0 r0 A --nodes 1; up 1
play first n0 save || no_setup "$(cat first)"
play second n0 restore && play third n0 dirty || wrong "$(cat second third)"
first=$(tail -n 1 first) second=$(tail -n 1 second)
((second <= first + 16)) || wrong "the rank had $first MiB of its own when it saved, and $second MiB after the restore"
! play fourth n0 limited && grep 'no memory for a copy.*ulimit -v' fourth || wrong "no limit is named: $(cat fourth)"
