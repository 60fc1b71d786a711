#!/bin/bash
# Each of a host file's 300 lines has a mistyped range of a million hosts. So has each of a topology file's.
# Wrong: the limit holds only for one line, so `kedge run` and the agent take many gigabytes.
# Right: both refuse the file. With CONTROL=1 one line has too many.
. "$(dirname "$0")/../../lib/lib.sh" run
if control; then echo 'n[1-9999999]'; else seq -f 'n%g-[1-999999]' 300; fi >hosts
sed 's/$/ rack/' hosts >racks
ulimit -d 4000000
for command in "run --hostfile hosts --shell false -- true" "agent --topology racks --dir $T/disk"; do
  op_limit=100 op $command >said 2>&1
  grep -q 'more than 1048576 hosts' said || wrong "kedge $command: $(head -n 3 said)"
done
right "both files are refused"
