#!/bin/bash
# A job of four nodes declares its sizes, and has no spare. Now and then its rank 0 crashes twice in a row, wherever it runs, and then gets on.
# Wrong: each time, rank 0's node is called at fault and the job shrinks for good. It ends on half of its nodes, all of which are sound.
# Right (docs/reference/bad-nodes.md): once rank 0 has failed on another node too, the first is cleared. With CONTROL=1 the job has no --sizes.
. "$(dirname "$0")/../../lib/lib.sh" followed
build ailing.c
cluster up --nodes 4 --spares 0
cat >flaky <<'M'
#!/bin/sh
[ "$OMPI_COMM_WORLD_RANK" != 0 ] || rm again 2>/dev/null || rm -f crash.rank0
exec ./model
M
chmod +x flaky
saves() { grep -c 'saved step' log; }
has_saved() { [ "$(saves)" -ge "$1" ]; }
begin $(control || echo --sizes 4,3,2) -- mpirun -n 4 ./flaky
await has_saved 2
for _ in 1 2; do
  touch again crash.rank0
  await test ! -e crash.rank0
  await has_saved $(($(saves) + 10))
done
at_fault=$(op status | grep -c 'at fault')
touch finish; ends 0
ranks=$(sed -n 's/.* launch [0-9]*: \([0-9]*\) ranks.*/\1/p' log | tail -n 1)
[ "$at_fault" -le 1 ] && [ "$ranks" -ge 3 ] || wrong "$at_fault sound nodes are at fault, and the job has $ranks ranks of 4"
right "the job has $ranks ranks"
