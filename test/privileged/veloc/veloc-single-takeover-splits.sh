#!/bin/bash
# Two processes that use VELOC_Init_single take over a campaign. Both have version 5. The real library was killed as it flushed
# version 10, so the second process's file of that is cut short.
# Wrong: the first is offered version 10 and the second none, so they start at steps 10 and 0.
# Right (promise 3): both are offered version 5, as with VELOC_Init. CONTROL=1 leaves the short file out.
. "$(dirname "$0")/../../lib/lib.sh" connector
cat >../lone.c <<'M'
#include <stdio.h>
#include <stdlib.h>
#include <veloc.h>

int main(void) {
  int id = atoi(getenv("OMPI_COMM_WORLD_RANK")), step = 0;
  if (VELOC_Init_single(id, "veloc.cfg") || VELOC_Mem_protect(0, &step, 1, sizeof step)) return 3;
  int version = VELOC_Restart_test("model", 0);
  if (version > 0 && VELOC_Restart("model", version)) return 3;
  printf("rank %d starts at step %d\n", id, step);
  return VELOC_Finalize(0) != VELOC_SUCCESS;
}
M
build ../lone.c
cluster up --nodes 2 --racks 2 --plain-store
echo "persistent = $PWD/persistent" >veloc.cfg
mkdir persistent
# The real library's layout: the count of regions, each one's ID and size, and then their bytes.
python3 -S -c "
import struct
for version in 5, 10:
    for id in 0, 1:
        open(f'persistent/model-{id}-{version}.dat', 'wb').write(struct.pack('=QiQi', 1, 0, 4, version))"
truncate -s -2 persistent/model-1-10.dat
! control || rm persistent/model-1-10.dat
job | tee ../said
[ "$(starts ../said)" = "5 5" ] && right "both start at step 5"
wrong "the processes start at steps: $(starts ../said)"
