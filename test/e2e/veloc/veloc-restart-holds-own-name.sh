#!/bin/bash
# A VeloC model wrote a tiny name "grid" once, and writes "ocean" at each step. After its restart it needs work space, or descriptors, which it gives back before its checkpoint.
# Wrong: the restart now keeps a copy of all of "ocean", and a descriptor for each of its side files, until the first checkpoint. The model can never resume: 70.
# Right: it resumes, as with 0.7.0, which held only "grid". With CONTROL=1 it has no "grid".
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <unistd.h>
#include <veloc.h>
static void limit(int what, rlim_t to) { struct rlimit r; getrlimit(what, &r), r.rlim_cur = to, setrlimit(what, &r); }
int main(int argc, char **argv) {
  int step = 0, files = atoi(argv[2]), fds[100];
  long pages, bytes = files ? 1 : 200 << 20;
  char path[VELOC_MAX_NAME], side[VELOC_MAX_NAME + 16];
  MPI_Init(&argc, &argv), limit(RLIMIT_NOFILE, 1024);
  if (VELOC_Init(MPI_COMM_WORLD, "") || VELOC_Mem_protect(0, &step, 1, sizeof step)) return 3;
  int version = VELOC_Restart_test("ocean", 0);
  if (version < 0 && !*(getenv("CONTROL") ?: "") && VELOC_Checkpoint("grid", 1)) return 3;
  if (VELOC_Mem_protect(1, calloc(bytes, 1), bytes, 1)) return 3;
  if (version > 0) {
    if (fscanf(fopen("/proc/self/statm", "r"), "%ld", &pages) != 1) return 3;
    if (!files) limit(RLIMIT_AS, pages * getpagesize() + (500 << 20));
    if (VELOC_Restart("ocean", version)) return 3;
    char *volatile work = malloc(350 << 20);
    if (!work) return perror("model fails"), 4;
    free(work), limit(RLIMIT_AS, RLIM_INFINITY);
    for (int i = 0; i < 100; i++) if ((fds[i] = dup(1)) < 0) return perror("model fails"), 4;
    for (int i = 0; i < 100; i++) close(fds[i]);
  }
  while (step < atoi(argv[1])) {
    if (VELOC_Checkpoint_begin("ocean", ++step) || VELOC_Checkpoint_mem()) return 3;
    if (files && !VELOC_Route_file("ocean", path)) fclose(fopen(path, "w"));
    for (int i = 0; i < files; i++) sprintf(side, "%s.%d", path, i), fclose(fopen(side, "w"));
    if (VELOC_Checkpoint_end(1)) return 3;
  }
  VELOC_Finalize(1);
  return MPI_Finalize();
}
C
build "$T/model.c"
for files in 0 950; do
  C=$T/k$files; S=$C/store; cluster up --nodes 2 --racks 2 --plain-store
  job() { timeout -k 10 100 "$K" run --dir "$C" --no-retry 4 -- mpirun -n 1 ./model "$1" $files </dev/null >log 2>&1; }
  job 1 || no_setup "$(cat log)"
  job 2 || faults+="$files side files: $(grep -m1 'model fails' log); " || no_setup "$(cat log)"
  cluster down
done
[ -z "$faults" ] || wrong "$faults"
right "it resumes"
