#!/bin/bash
# The ranks of an SCR job write one restart file together. One run stands still just after it has moved its file into place, and a second
# replaces it. The second has saved step 3, and waits for a slow store before it moves that file into place. Then the first wakes.
# Wrong: it deletes the live run's staged file, which is the only copy. Step 3 becomes the newest durable checkpoint, and no run can restart.
# Right (promises 9 and 11): the next run starts at step 3. With CONTROL=1 the first run wakes after the second has ended.
. "$(dirname "$0")/../../lib/lib.sh" connector
cat >../shared.c <<'M'
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "scr.h"

#define MUST(holds) if (!(holds)) MPI_Abort(MPI_COMM_WORLD, 3)

static int last;

static void stand_still(const char *sign, const char *until) {
  for (close(creat(sign, 0600)); access(until, F_OK);) usleep(10000);
}

/* This stands for a file system that answers late. */
int rename(const char *from, const char *to) {
  int result = renameat(AT_FDCWD, from, AT_FDCWD, to);
  if (last == 1 && !result && strstr(to, "/run/restart")) stand_still("../frozen", "../thaw");
  return result;
}

int main(int argc, char **argv) {
  int rank, offered, fd, step = 0;
  char path[SCR_MAX_FILENAME];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  last = atoi(argv[1]);
  MUST(!SCR_Init() && !SCR_Have_restart(&offered, NULL));
  if (offered)
    MUST(!SCR_Start_restart(NULL) && !SCR_Route_file("restart", path) && pread(fd = open(path, O_RDONLY), &step, 4, 4 * rank) == 4 && !close(fd) &&
         !SCR_Complete_restart(1));
  printf("rank %d starts at step %d\n", rank, step);
  while (step++ < last) {
    if (step == 3) stand_still("../at-3", "../go-on");
    MUST(!SCR_Start_checkpoint() && !SCR_Route_file("restart", path) && pwrite(fd = open(path, O_WRONLY | O_CREAT, 0600), &step, 4, 4 * rank) == 4 &&
         !close(fd) && !SCR_Complete_checkpoint(1));
  }
  MUST(!SCR_Finalize());
  return MPI_Finalize();
}
M
build ../shared.c
cluster up --nodes 2 --racks 2
job 1 >../first & first=$!
await test -e ../frozen
job 3 >../second & second=$!
await test -e ../at-3
cluster freeze store; touch ../go-on
await holds list "j[-1]['step'] == 3"
control || { touch ../thaw; within 20 eval '[ -z "$(find . -path "*.kedge-new*" -type f)" ]'; }
cluster thaw store
wait $second; touch ../thaw; wait $first
cat ../first ../second; op list
listed=$(steps durable)
job 0 | tee ../said
[ "$(starts ../said)" = "3 3" ] && right "it restarted from step 3"
wrong "the durable steps are $listed, and the restart says: $(grep -m1 '^kedge' ../said)"
