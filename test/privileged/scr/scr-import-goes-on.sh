#!/bin/bash
# Two ranks of an SCR job save a file each, a directory each with an empty one in it, and unless the bypass is off a link and a shared file.
# The job is exported, imported into a new store, and goes on through a kill: in a new prefix, and in the old one, which has later files by then.
# Wrong: a run fails, or a restart reads another step's files. Right (promise 3): the sum of an unbroken run. CONTROL=1 has no kills.
. "$(dirname "$0")/../../lib/lib.sh" run
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_rmaps_base_oversubscribe=1 OMPI_MCA_hwloc_base_binding_policy=none OMPI_MCA_mpi_yield_when_idle=1
cat >../model.c <<'M'
#include <fcntl.h>
#include <mpi.h>
#include <scr.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#define MUST(holds) if (!(holds)) fprintf(stderr, "line %d\n", __LINE__), MPI_Abort(MPI_COMM_WORLD, 3)

int main(int argc, char **argv) {
  char own[32], tree[32], path[SCR_MAX_FILENAME], command[3 * SCR_MAX_FILENAME];
  int rank, have, fd, state[2] = {0}, copy, shares = !getenv("SCR_CACHE_BYPASS"), last = atoi(argv[1]);
  MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  sprintf(own, "state.%d", rank), sprintf(tree, "tree.%d", rank);
  MUST(!SCR_Init() && !SCR_Have_restart(&have, NULL));
  if (have) {
    MUST(!SCR_Start_restart(NULL) && !SCR_Route_file(own, path) && read(fd = open(path, O_RDONLY), state, 8) == 8 && !close(fd));
    MUST(!shares || (!SCR_Route_file("shared", path) && pread(fd = open(path, O_RDONLY), &copy, 4, 4 * rank) == 4 && !close(fd) && copy == state[1]));
    MUST(!SCR_Route_file(tree, path));
    sprintf(command, "cd %s && [ \"$(ls | xargs) $(cat link)\" = '%d empty link %d' ]", path, state[0], state[1]);
    MUST(!system(command) && !SCR_Complete_restart(1));
  }
  while (state[0] < last) {
    state[1] += ++state[0] + rank;
    MUST(!SCR_Start_output(NULL, SCR_FLAG_CHECKPOINT) && !SCR_Route_file(own, path) && write(fd = creat(path, 0666), state, 8) == 8 && !close(fd));
    MUST(!shares || (!SCR_Route_file("shared", path) && pwrite(fd = open(path, O_WRONLY | O_CREAT, 0666), &state[1], 4, 4 * rank) == 4 && !close(fd)));
    MUST(!SCR_Route_file(tree, path));
    sprintf(command, "mkdir -p %s/empty && cd %s && echo %d >%d && %s %d link", path, path, state[1], state[0], shares ? "ln -s" : "cp", state[0]);
    MUST(!system(command));
    if (argc > 2 && rank && state[0] == last && atoi(getenv("KEDGE_LAUNCH")) == 1 && !getenv("CONTROL")) raise(SIGKILL);
    MUST(!SCR_Complete_output(1));
  }
  if (rank) printf("sum %d\n", state[1]);
  MUST(!SCR_Finalize());
  return MPI_Finalize();
}
M
build ../model.c
use_store() { S=$T/$1.store; new_store; run_flags=(--store "$S" --agent "--dir $T/$1.disk"); }
job() { run --launcher --ranks 2 --max-failures 2 -- mpirun -n 2 ../model "$@"; }
for bypass in unset 0; do
  [ $bypass = unset ] || export SCR_CACHE_BYPASS=$bypass
  mkdir "$T/old-$bypass" "$T/new-$bypass"; cd "$T/old-$bypass"; use_store first-$bypass
  job 2 && op export "$T/export-$bypass" && job 4 || no_setup "the first job"
  for prefix in {new,old}-$bypass; do
    cd "$T/$prefix"; use_store "$prefix"
    run --ranks 1 -- kedge import "$T/export-$bypass" || wrong "$prefix: the import failed"
    job 3 killed >../said && grep -qx 'sum 9' ../said || wrong "$prefix: the job gave $(cat ../said)"
    job 5 >../said && grep -qx 'sum 20' ../said || wrong "$prefix: its extension gave $(cat ../said)"
  done
done
right "each imported job goes on as an unbroken one"
