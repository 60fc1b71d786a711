#!/bin/bash
# A VeloC model checkpoints step 10 in a routed file. Rank 0 later dumps step 15 over that file, by its plain name, and rank 1 is killed first.
# Wrong: the dump passes for the user's edit, and the ranks restart from steps 15 and 10.
# Right (promise 3; veloc-scr.md, "Your files"): a relaunch gives both step 10, and so does a run after one that ended well. Another command
# after the crash is asked, and each answer works. An edit between two runs is read, also after a crash. With CONTROL=1 nothing is dumped.
. "$(dirname "$0")/../../lib/lib.sh" connector
cat >../model.c <<'C'
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#include <veloc.h>

#define MUST(holds) (void)((holds) || MPI_Abort(MPI_COMM_WORLD, 3))

static int put(const char *path, int step) {
  FILE *file = fopen(path, "w");
  return file && fprintf(file, "%d\n", step) > 0 && !fclose(file);
}

int main(int argc, char **argv) {
  char name[32], path[VELOC_MAX_NAME];
  const char *acts = getenv("KEDGE_LAUNCH") && strcmp(getenv("KEDGE_LAUNCH"), "1") ? "" : argv[1];
  int rank, step;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  sprintf(name, "restart.%d", rank);
  MUST(!VELOC_Init(MPI_COMM_WORLD, "veloc.cfg"));
  if (VELOC_Restart_test("model", 0) == 10) {
    FILE *file;
    MUST(!VELOC_Restart_begin("model", 10) && !VELOC_Route_file(name, path) && (file = fopen(path, "r")) && fscanf(file, "%d", &step) == 1 && !VELOC_Restart_end(1));
    MPI_Barrier(MPI_COMM_WORLD);
    printf("rank %d starts at step %d\n", rank, step), fflush(stdout);
  } else {
    MUST(!VELOC_Checkpoint_begin("model", 10) && !VELOC_Route_file(name, path) && put(path, 10) && !VELOC_Checkpoint_end(1) && !VELOC_Checkpoint_wait());
  }
  usleep(20000); /* a file system's clock moves in ticks */
  MUST(rank || !strstr(acts, "dump") || getenv("CONTROL") || put(name, 15));
  MPI_Barrier(MPI_COMM_WORLD);
  if (strstr(acts, "die")) rank ? raise(SIGKILL) : pause();
  MUST(!VELOC_Finalize(1));
  return MPI_Finalize();
}
C
build "$T/model.c"
cluster up --nodes 2 --racks 2 --plain-store
echo "persistent = $PWD/persistent" >veloc.cfg
relaunched() { timeout -s KILL 110 "$K" run --dir "$C" -- mpirun -n 2 "$T/model" "$@" 2>&1; }
# gives STEPS COMMAND...: the command's last launch must start from these steps.
gives() {
  "${@:2}" >../last || wrong "${*:2}: $(cat ../last)"
  [ "$(starts <(grep '^rank' ../last | tail -n 2 | sort))" = "$1" ] || wrong "${*:2} does not restart from $1: $(cat ../last)"
}
gives "10 10" relaunched dump,die
gives "10 10" job dump
gives "10 10" job read
echo 12 >restart.0
gives "12 10" relaunched die
rm restart.0
job dump,die >../log
control && right "nothing was dumped"
is_asked read || wrong "the run after a crash is not asked: $(cat ../log)"
gives "15 10" as_they_are job read
gives "15 10" job read
rm restart.0
gives "10 10" job read
right "only the change between two runs was an edit"
