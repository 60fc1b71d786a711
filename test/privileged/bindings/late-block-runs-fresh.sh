#!/bin/bash
# Two ranks save one tile each of a global array. One rank resumes, and protects the second tile only after its restore.
# Wrong: every call gives KEDGE_OK, and the job's newest checkpoint has one tile of step 2 beside one that began again from 0.
# Right (promises 3 and 12): the tile gets its saved cells, or a call is refused. With CONTROL=1 both tiles are protected before the restore.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.c <<'C'
#include <kedge_mpi.h>
#include <stdlib.h>
#define MUST(ok) if (!(ok)) printf("refused: %s\n", kedge_error(k)), fflush(stdout), MPI_Abort(MPI_COMM_WORLD, 1)
static kedge_t *k;
static double tiles[2][8];
static void protect(int tile) {
  int64_t shape = 8, global = 16, offset = 8 * tile;
  kedge_block_t block = {.global_shape = &global, .offset = &offset, .array = "u"};
  MUST(!kedge_protect_block(k, tile ? "east" : "west", tiles[tile], "f8", 1, &shape, KEDGE_ORDER_C, &block));
}
int main(void) {
  int rank, size, late = !getenv("CONTROL");
  kedge_info_t from;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size);
  if (kedge_open_mpi(&k, "ocean", MPI_COMM_WORLD)) return puts(kedge_error(k)), 1;
  protect(rank);
  if (size == 1 && !late) protect(1);
  MUST(kedge_restore(k, &from) >= 0);
  if (size == 1 && late) protect(1);
  for (int i = 0; i < 16; i++) tiles[i / 8][i % 8]++;
  MUST(!kedge_checkpoint(k, from.step + 1, KEDGE_REQUIRED) && !kedge_wait(k, KEDGE_DURABLE, -1, NULL));
  if (size == 1) printf("saved west %g east %g\n", tiles[0][0], tiles[1][0]);
  kedge_close(k);
  MPI_Finalize();
}
C
build "$T/model.c"
cluster up --nodes 2 --racks 2
ranks 2 ./model >first.log 2>&1 || no_setup "the first run: $(cat first.log)"
ranks 1 ./model >second.log 2>&1
grep -q 'saved west 2 east 2' second.log && right "both tiles were restored"
! control && grep -q refused second.log && right "$(grep refused second.log)"
grep -q 'saved west' second.log || no_setup "the second run: $(cat second.log)"
wrong "no call failed, and step 2 was $(grep 'saved west' second.log)"
