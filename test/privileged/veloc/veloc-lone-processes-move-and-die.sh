#!/bin/bash
# Two processes use VELOC_Init_single, and save memory under one name and a routed file under another. One is killed between the names, and one after a round.
# The job is then exported in mid-round, imported into a new store, and goes on in a new directory, where both kills come again.
# Wrong: a launch is refused, or the processes' sums or tables differ from an unbroken run's. CONTROL=1 has no kills.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../lone.c <<'M'
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <veloc.h>

#define MUST(holds) if (!(holds)) return fprintf(stderr, "line %d\n", __LINE__), 3

int main(int argc, char **argv) {
  int id = atoi(getenv("KEDGE_RANK")), launch = getenv("CONTROL") ? 0 : atoi(getenv("KEDGE_LAUNCH")), last = atoi(argv[1]), ocean = 0, ice = 0;
  char name[32], path[VELOC_MAX_NAME];
  sprintf(name, "rows.%d", id);
  FILE *rows = fopen(name, "w"), *file;
  sprintf(name, "ice.%d", id);
  MUST(!VELOC_Init_single(100 + id, "veloc.cfg") && !VELOC_Mem_protect(0, &ocean, 1, sizeof ocean));
  int step = VELOC_Restart_test("ice", 0);
  if (step > 0) {
    MUST(!VELOC_Restart("ocean", step) && !VELOC_Restart_begin("ice", step) && !VELOC_Route_file(name, path));
    MUST((file = fopen(path, "r")) && fscanf(file, "%d", &ice) == 1 && !fclose(file) && !VELOC_Restart_end(1));
  }
  for (step = step > 0 ? step + 1 : 1; step <= last; step++) {
    ocean += step + id, ice += ocean;
    fprintf(rows, "%d:%d\n", ocean, ice);
    MUST(!VELOC_Checkpoint("ocean", step) && !VELOC_Checkpoint_wait());
    if (launch == 1 && id == 1 && step == last - 2) raise(SIGKILL);
    if (step == last && argc > 2) break;
    MUST(!VELOC_Checkpoint_begin("ice", step) && !VELOC_Route_file(name, path));
    MUST((file = fopen(path, "w")) && fprintf(file, "%d\n", ice) > 0 && !fclose(file) && !VELOC_Checkpoint_end(1));
    if (launch == 2 && id == 0 && step == last - 1) raise(SIGKILL);
  }
  return VELOC_Finalize(1) != VELOC_SUCCESS;
}
M
build ../lone.c
job() { echo "persistent = $PWD/persistent" >veloc.cfg; run --ranks 2 --output 'rows.{rank}' -- ../model "$@"; }
job 4 half || wrong "the first run gave $?"
op export ../export || wrong "the export failed"
mkdir ../moved; cd ../moved; S=$T/new; new_store; run_flags=(--store "$S" --agent "--dir $T/new-disk")
run --ranks 1 -- kedge import ../export || wrong "the import failed"
cp ../job/rows.[01] .
job 8 || wrong "the second run gave $?"
for id in 0 1; do
  wanted_rows=$(awk -v id=$id 'BEGIN { for (s = 1; s <= 8; s++) { o += s + id; i += o; print o ":" i } }' | xargs)
  [ "$(xargs <rows.$id) $(cat ice.$id)" = "$wanted_rows ${wanted_rows##*:}" ] || wrong "process $id has $(xargs <rows.$id) and $(cat ice.$id)"
done
right "both processes end as in an unbroken run"
