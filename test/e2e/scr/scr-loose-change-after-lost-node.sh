#!/bin/bash
# An SCR model restarts by SCR_Current, and routes its files outside any dataset to read them. It dies with its agents, so nobody sees what it leaves.
# The files then change, which may be the job's torn dump or the user's edit.
# Right (promise 3): the restart is refused, touches nothing, and both of the ways on that it names work. An edit that such a run has only read still counts.
# With CONTROL=1 the agents outlive the model, and the answers are the same.
. "$(dirname "$0")/../../lib/lib.sh" connector
cat >../model.c <<'C'
#include <mpi.h>
#include <scr.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char **argv) {
  char name[32], path[SCR_MAX_FILENAME];
  int rank, step;
  FILE *f;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  sprintf(name, "restart.%d", rank);
  if (SCR_Init()) return MPI_Finalize(), 3;
  if (!strcmp(argv[1], "save")) {
    if (SCR_Start_output("step.10", SCR_FLAG_CHECKPOINT) || SCR_Route_file(name, path) || !(f = fopen(path, "w"))) return 4;
    if (SCR_Complete_output(fputs("10\n", f) >= 0 && !fclose(f))) return 5;
  } else {
    if (SCR_Current("step.10") || SCR_Route_file(name, path) || !(f = fopen(path, "r")) || fscanf(f, "%d", &step) != 1) return 6;
    printf("rank %d starts at step %d\n", rank, step), fflush(stdout);
  }
  for (; !strcmp(argv[1], "die"); usleep(10000))
    if (!access("../die", F_OK)) raise(SIGKILL);
  int failed = SCR_Finalize();
  MPI_Finalize();
  return failed;
}
C
build "$T/model.c"
up() { cluster up --nodes 2 --racks 2 --plain-store; }
began_at() { [ "$(starts <(sort ../log))" = "$1" ]; }
both_began() { [ "$(starts ../log | wc -w)" = 2 ]; }
crash() {
  rm -f ../die; : >../log
  job die >../log &
  await both_began
  control || cluster down
  touch ../die; wait $!
  control || up
}
must_read() { job read >../log && began_at "$1" || wrong "$2: $(cat ../log)"; }
must_refuse() {
  local before; before=$(cat restart.*)
  job read >../log && wrong "the restart went on from the steps $(starts ../log)"
  [ -z "$(starts ../log)" ] && [ "$(cat restart.*)" = "$before" ] || wrong "the refusal came late: $(cat ../log)"
}
up
job save >../log || no_setup "the first run: $(cat ../log)"

crash; echo 15 >restart.0
must_refuse
mv restart.* ..
must_read "10 10" "Kedge's copies"

crash; echo 11 | tee restart.0 >restart.1
must_refuse
KEDGE_REPLACE=$(sed -n 's/.*set KEDGE_REPLACE=\([0-9]*\).*/\1/p' ../log) must_read "11 11" "the edit"

crash
must_read "11 11" "the edit, after another crash"
right "each restart read what the user chose"
