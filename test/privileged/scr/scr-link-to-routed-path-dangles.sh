#!/bin/bash
# An SCR program routes "state.1" and "latest" in one checkpoint, and makes the second a link to the path that it was given for the first. All settings are the defaults.
# Wrong: the link's text names the staging directory, which goes once the checkpoint is saved. The checkpoint is durable, and no restart can open "latest".
# Right (promise 3): the restart reads the state, or the checkpoint fails. With CONTROL=1 it is a hard link.
. "$(dirname "$0")/../../lib/lib.sh" connector
cat >../linked.c <<'M'
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "scr.h"

#define MUST(holds) (void)((holds) || MPI_Abort(MPI_COMM_WORLD, 3))

int main(int argc, char **argv) {
  char state[SCR_MAX_FILENAME], latest[SCR_MAX_FILENAME];
  FILE *file;
  int offered;
  MPI_Init(&argc, &argv);
  MUST(!SCR_Init() && !SCR_Have_restart(&offered, NULL));
  if (offered) {
    MUST(!SCR_Start_restart(NULL));
    int ok = !SCR_Route_file("latest", latest) && (file = fopen(latest, "r")) && fgetc(file) == '1';
    puts(SCR_Complete_restart(ok) ? "the restart fails" : "restarted");
  } else {
    MUST(!SCR_Start_checkpoint() && !SCR_Route_file("state.1", state) && !SCR_Route_file("latest", latest));
    MUST((file = fopen(state, "w")) && fputs("1", file) >= 0 && !fclose(file) && !(getenv("CONTROL") ? link : symlink)(state, latest));
    puts(SCR_Complete_checkpoint(1) ? "refused" : "saved");
  }
  SCR_Finalize();
  return MPI_Finalize();
}
M
build ../linked.c
cluster up --nodes 2 --racks 2 --plain-store
said=$(ranks 1 ../model) || no_setup "the first run"
[ "$said" = refused ] && right "the checkpoint fails"
[ "$(kept state)" = durable ] || no_setup "no durable checkpoint"
said=$(ranks 1 ../model)
[ "$said" = restarted ] && right "the restart reads the state"
wrong "the checkpoint is durable, and $said; latest leads to $(readlink latest)"
