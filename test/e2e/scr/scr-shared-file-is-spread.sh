#!/bin/bash
# Three ranks of an SCR job write one file of 30 MB together, and each a small one in a directory that all route. These are then damaged in several ways.
# Right (promise 3): each restart reads every byte as it was written, and every rank holds a part of the large file. CONTROL=1 leaves out the damage.
. "$(dirname "$0")/../../lib/lib.sh" connector
cat >../shared.c <<'M'
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#include "scr.h"

#define MUST(holds) if (!(holds)) MPI_Abort(MPI_COMM_WORLD, 3)

static int rank, cells[2500000], got[2500000];

static void use(const char *path, size_t bytes, off_t at, int reading) {
  int fd = open(path, reading ? O_RDONLY : O_WRONLY | O_CREAT, 0640);
  MUST((size_t)(reading ? pread(fd, got, bytes, at) : pwrite(fd, cells, bytes, at)) == bytes && !close(fd) && (!reading || !memcmp(got, cells, bytes)));
}

int main(int argc, char **argv) {
  char path[SCR_MAX_FILENAME];
  int offered;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (size_t i = 0; i < sizeof cells / sizeof *cells; i++) cells[i] = 3 * (int)i + rank;
  MUST(!SCR_Init() && !SCR_Have_restart(&offered, NULL) && offered == (argc > 1) && !(offered ? SCR_Start_restart(NULL) : SCR_Start_checkpoint()));
  MUST(!SCR_Route_file("field", path));
  use(path, sizeof cells, rank * (off_t)sizeof cells, offered);
  MUST(!SCR_Route_file("small", path));
  mkdir(path, 0750);
  sprintf(path + strlen(path), "/%d", rank);
  use(path, 100, 0, offered);
  MUST(!(offered ? SCR_Complete_restart(1) : SCR_Complete_checkpoint(1)) && !SCR_Finalize());
  return MPI_Finalize();
}
M
build ../shared.c
cluster up --nodes 3 --racks 3 --plain-store
umask 022
ranks 3 ../model || no_setup "the first run"
stamps() { stat -c '%n %a %s %y' field small/?; }
before=$(stamps)
touch -r field ../time
for damage in 'rm -r field small' 'flip field -7; touch -r ../time field' 'truncate -s 13000000 field'; do
  control || eval "$damage"
  ranks 3 ../model restarts || wrong "the restart failed after: $damage"
  [ "$(stamps)" = "$before" ] || wrong "after $damage, the files are: $(stamps)"
done
on "$K" export ../out || no_setup "the export"
[ "$(find ../out -name 'field@*' | wc -l)" = 3 ] && cat ../out/*/files/prefix/field@* | cmp - field && right "each restart read what was written"
wrong "the ranks hold $(find ../out -type f -name 'field*' -printf '%p (%s bytes) ')"
