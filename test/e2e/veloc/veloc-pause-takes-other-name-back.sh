#!/bin/bash
# A VeloC model runs on standing agents. It saves "mesh" when it has remeshed, and "ocean" at each step. Mesh 2 is saved, and not yet durable.
# The two agents that hold one rank's part of it pause for longer than --restore-wait, and then go on. Nothing dies, and nothing is restarted.
# Wrong: ocean 2, whose call met the pause, is saved with MESH 1, and passes mesh 2 over. Every call succeeds. The next run gets ocean 3 on the old mesh.
# Right (veloc-scr.md, "Every checkpoint carries the latest version of every name"): that call may fail, and the next run gets mesh 2. With CONTROL=1 the pause ends before that call.
# Takes about 20 s
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 5 --racks 5 --restore-wait 5s --store-rate 1MB/s
cat >model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#include <veloc.h>

static int rank, mesh[8 << 20], ocean;

static void meet(const char *mine, const char *theirs) {
  fclose(fopen(mine, "w"));
  while (access(theirs, F_OK)) usleep(50000);
}

static void save(const char *name, int version) {
  if (VELOC_Checkpoint(name, version) || VELOC_Checkpoint_wait()) printf("%s %d failed\n", name, version), MPI_Abort(MPI_COMM_WORLD, 1);
}

int main(int argc, char **argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  FILE *pids = fopen("pids", "a");
  fprintf(pids, "%d\n", getpid()), fclose(pids);
  if (VELOC_Init(MPI_COMM_WORLD, "") || VELOC_Region_protect(0, mesh, 1, sizeof mesh, "mesh") || VELOC_Region_protect(0, &ocean, 1, sizeof ocean, "ocean")) return 3;
  int last_mesh = VELOC_Restart_test("mesh", 0), last_ocean = VELOC_Restart_test("ocean", 0);
  if (last_ocean > 0) {
    if (VELOC_Restart("mesh", last_mesh) || VELOC_Restart("ocean", last_ocean)) return 4;
    if (rank == 0) printf("restarted ocean %d on mesh %d\n", ocean, mesh[0]);
  } else {
    save("mesh", mesh[0] = 1), save("ocean", ocean = 1);
    meet("first", "durable");
    for (size_t i = 0; rank == 1 && i < sizeof mesh / sizeof *mesh; i++) mesh[i] = rand();
    save("mesh", mesh[0] = 2);
    MPI_Barrier(MPI_COMM_WORLD);
    meet("computing", "paused");
    save("ocean", ocean = 2), save("ocean", ocean = 3);
  }
  return VELOC_Finalize(0) | MPI_Finalize();
}
C
build "$T/model.c"
ranks 5 ./model >log 2>&1 </dev/null & job=$!
is_durable() { "$K" list --store "$T/k/store" --store-only | grep -qE "^[0-9]+ +1 +ocean.* durable"; }
await is_durable; touch durable
await test -e computing
holders=$(cd k && find node? -size +20M | cut -d/ -f1 | sort -u | xargs)
has_event() { op events --timeout 2s 2>/dev/null | grep -qE "\"kind\":\"($1)\""; }
has_fallen_back() { grep -q "out of reach" log || has_event "fall-back|restore-failed"; }
cluster freeze $holders
kill -CONT $(cat pids) # paused ranks would hold the others back until their nodes can be read
await has_event node-down
control || { touch paused; within 30 has_fallen_back; }
cluster thaw $holders
await holds status "all(n.get('up') for n in j['nodes'])"
touch paused
wait $job; status=$?
cat log; op list
[ $status = 0 ] || grep -q 'is out of reach' log || no_setup "another failure"
ranks 5 ./model >second 2>&1 </dev/null || wrong "the restart failed: $(cat second)"
grep -q '^restarted ocean . on mesh 2' second || wrong "the status was $status, and the next run $(grep ^restarted second)"
right "the next run has mesh 2"
