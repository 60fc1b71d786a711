#!/bin/bash
# Each rank names an output of its own, adds a row, and drops it. After a run on one rank, rank 0 holds the mark of rank 1's output.
# Rank 1 comes back, and is killed after its row. In the next launch, rank 0 is slow to cut that row off, and rank 1 names the output meanwhile.
# Wrong: rank 0 cuts off the new row, with status 0.
# Right (promise 15): the file has each of its steps once. CONTROL=1 does not slow rank 0.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../slow.c <<'C'
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

/* Rank 0 has seen that the output has no owner, and is about to take it. */
int symlink(const char *target, const char *path) {
  if (strstr(path, "/.rows.1.kedge/") && strstr(path, ".keeper") && !strcmp(target, "0")) {
    close(creat("../cutting", 0644));
    for (int i = 0; i < 300 && !getenv("CONTROL") && access("../dropped", F_OK); i++) usleep(10000);
  }
  return symlinkat(target, AT_FDCWD, path);
}
C
cc -shared -fPIC -o ../slow.so ../slow.c || no_setup "no library"
cat >../model.py <<'PY'
import os, time, kedge
rank, again = int(os.environ["KEDGE_RANK"]), os.environ["KEDGE_LAUNCH"] != "1"
with kedge.Client("ocean") as k:
    with k.load() as saved:
        step = saved["step"] + 1 if saved else 1
    while rank == 1 and step == 3 and again and not os.path.exists("../cutting"):
        time.sleep(0.01)
    with open(k.output_path(f"rows.{rank}"), "a") as rows:
        print(step, file=rows)
    k.drop(f"rows.{rank}")
    if rank == 1 and step == 3:
        if not again:
            os.kill(os.getpid(), 9)
        open("../dropped", "w").close()
    k.save(step, {"step": kedge.Same(step)}, required=True)
PY
for ranks in 2 1 2; do
  run --ranks $ranks -- env LD_PRELOAD="$T/slow.so" python3 ../model.py || wrong "a run on $ranks ranks gave $?"
done
[ -e ../dropped ] || no_setup "rank 1 was not launched again"
[ "$(xargs <rows.1)" = "1 3" ] || wrong "rows.1 has the steps $(xargs <rows.1), and not 1 3"
[ -z "$(find . -name '*.guards')" ] || wrong "a guardian has left its entry"
right "the file has each of its steps once"
