#!/bin/bash
# A VeloC rank stands still as it begins to copy version 2 to the file's original path. A second run replaces it, saves version 3, and finishes.
# Then the first wakes.
# Wrong: it puts its version 2 at the original path, to which the link of version 3 in `persistent` leads. Kedge's own copy stays right.
# Right (promise 9): the path has the newest version. With CONTROL=1 the first never wakes.
. "$(dirname "$0")/../../lib/lib.sh" connector
cat >../routed.c <<'M'
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "veloc.h"

#define MUST(holds) if (!(holds)) MPI_Abort(MPI_COMM_WORLD, 3)

static int stalls;

/* This stands for a node that freezes. */
int open(const char *path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  if (stalls && flags & O_CREAT && strstr(path, "state.kedge-new"))
    for (close(creat("../frozen", 0600)); access("../thaw", F_OK);) usleep(10000);
  return openat(AT_FDCWD, path, flags, va_arg(rest, int));
}

int main(int argc, char **argv) {
  char path[VELOC_MAX_NAME], text[32];
  FILE *file;
  MPI_Init(&argc, &argv);
  MUST(!VELOC_Init(MPI_COMM_WORLD, "veloc.cfg"));
  int version = VELOC_Restart_test("model", 0);
  if (version > 0) {
    MUST(!VELOC_Restart_begin("model", version) && !VELOC_Route_file("state", path) && (file = fopen(path, "r")) && fscanf(file, "%31s", text) == 1 &&
         !fclose(file) && !VELOC_Restart_end(1));
    printf("read %s\n", text);
  }
  stalls = argc > 2;
  if (argc > 1)
    MUST(!VELOC_Checkpoint_begin("model", version > 0 ? version + 1 : 1) && !VELOC_Route_file("state", path) && (file = fopen(path, "w")) &&
         fputs(argv[1], file) >= 0 && !fclose(file) && !VELOC_Checkpoint_end(1));
  MUST(!VELOC_Finalize(1));
  return MPI_Finalize();
}
M
build ../routed.c model -U_FORTIFY_SOURCE
cluster up --nodes 2 --racks 2 --plain-store
echo "persistent = $PWD/persistent" >veloc.cfg
ranks 1 ../model first || no_setup "the first run"
ranks 1 ../model old stalls & old=$!
within 20 test -e ../frozen || no_setup "no stall"
ranks 1 ../model newest || no_setup "the second run"
control || { touch ../thaw; wait $old; }
ranks 1 ../model | tee ../said
[ "$(cat state) $(cat ../said)" = "newest read newest" ] && right "the newest version is in its place"
wrong "the original path has '$(cat state)', and the restart $(cat ../said)"
