#!/bin/bash
# Before its restore, a model opens its table of --output in a mode that does not append. After it, it writes a header if it is at the file's start.
# Each job runs to step 2, and is extended to step 4.
# Wrong: the header comes twice, with status 0. Right (promise 15): the table of an unbroken run. CONTROL=1 leaves the first run out.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.c <<'C'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
  kedge_t *k;
  kedge_info_t from;
  if (argc < 3 || fclose(fopen("rows", "a"))) return 3;
  FILE *table = fopen("rows", argv[1]);
  if (fseek(table, 0, SEEK_END) || kedge_open(&k, NULL) || kedge_restore(k, &from) < 0) return 3;
  for (int step = from.step + 1; step <= atoi(argv[2]); step++) {
    fprintf(table, "%s%d\n", ftell(table) ? "" : "step\n", step);
    if (kedge_checkpoint(k, step, KEDGE_REQUIRED)) return puts(kedge_error(k)), 4;
  }
  return kedge_close(k);
}
C
cat >../model.py <<'PY'
#!/usr/bin/python3
import sys, kedge
open("rows", "a").close()
with open("rows", sys.argv[1]) as table, kedge.Client("ocean") as k:
    table.seek(0, 2)
    with k.load() as saved:
        done = saved.step if saved else 0
    for step in range(done + 1, int(sys.argv[2]) + 1):
        table.write(f"{step}\n" if table.tell() else f"step\n{step}\n")
        k.save(step, {}, required=True)
    table.truncate()
PY
build "$T/model.c"; chmod +x ../model.py
for job in "model r+" "model w" "model.py r+" "model.py w"; do
  read -r model mode <<<"$job"
  mkdir "$T/$model-$mode"; cd "$T/$model-$mode"; new_store "$PWD.store"
  run_flags=(--store "$PWD.store" --agent "--dir $PWD.disk" --ranks 1 --max-failures 1 --output rows)
  control || run -- "../$model" "$mode" 2 || no_setup "$job: the first run"
  run -- "../$model" "$mode" 4; status=$?
  [ "$status $(tr '\n' , <rows)" = "0 step,1,2,3,4," ] || wrong "$job: status $status, and the table has $(xargs <rows)"
done
right "each table has one header"
