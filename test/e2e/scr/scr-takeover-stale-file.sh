#!/bin/bash
# With SCR_CACHE_BYPASS=0, a job takes over a campaign with SCR_CURRENT. That checkpoint has the files "state" and "extra". The job's next has only "state".
# A restart routes "extra" to learn whether its checkpoint has that. Only this release is involved.
# Wrong: it is given the file of the checkpoint that was taken over. Right (promise 3): the route fails. With CONTROL=1 Kedge writes the first checkpoint too.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.c <<'C'
#include <mpi.h>
#include <scr.h>
#include <stdio.h>
#include <unistd.h>
static void show(const char *name) {
  char path[SCR_MAX_FILENAME], text[32] = "none";
  FILE *file = SCR_Route_file(name, path) ? NULL : fopen(path, "r");
  if (file && fscanf(file, "%31s", text) == 1) fclose(file);
  printf("%s: %s\n", name, text);
}
static int save(const char *name, char **files) {
  char path[SCR_MAX_FILENAME];
  int ok = !SCR_Start_output(name, SCR_FLAG_CHECKPOINT);
  for (; *files; files++) {
    FILE *file = SCR_Route_file(*files, path) ? NULL : fopen(path, "w");
    ok &= file && fputs(name, file) >= 0 && !fclose(file);
  }
  return SCR_Complete_output(ok);
}
int main(int argc, char **argv) {
  char name[SCR_MAX_FILENAME];
  int have;
  MPI_Init(&argc, &argv);
  if (SCR_Init() || SCR_Have_restart(&have, name)) return 3;
  if (have) {
    SCR_Start_restart(name), show("state"), show("extra");
    if (SCR_Complete_restart(1)) return 4;
  }
  if (argc > 1 && (save("early", argv + 2) || save(argv[1], argv + 2))) return 5;
  fflush(stdout), MPI_Finalize(), _exit(0); /* a crash */
}
C
export SCR_CACHE_BYPASS=0
run() { ranks 1 ../model "$@" >../log 2>&1 || no_setup "$(cat ../log)"; }
build "$T/model.c"
cluster up --nodes 2 --racks 2 --plain-store
mkdir run && cd run || exit 2
if control; then run one state extra; else echo one | tee state >extra; export SCR_CURRENT=one; fi
run two state
grep -qx "extra: one" ../log || no_setup "$(cat ../log)"
run
cat ../log
grep -qx "state: two" ../log || no_setup "it did not restart from two"
grep -qx "extra: none" ../log || wrong "one restart was given files of two checkpoints"
right "the route failed"
