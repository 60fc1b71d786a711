#!/bin/bash
# A C++ model echoes its settings through an ofstream. It writes its output through a C stream, as the manual shows, and its first row comes
# only after the first checkpoint. There is no fault.
# Wrong: the checkpoint is refused although the model has declared the output, or a model without that call is not told to add it before any save.
# Right: the job finishes once it has the call. With CONTROL=1 the model writes a header first.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.cc <<'C'
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <kedge.h>

int main(int argc, char **) {
  char path[4096];
  int steps = 4;
  kedge_t *k;
  kedge_info_t from;
  std::ofstream("settings-used") << steps;
  if (kedge_open(&k, NULL) || kedge_output_path(k, "energy.txt", path, sizeof path) || kedge_restore(k, &from) < 0) return 3;
  if (argc > 1 && kedge_output_flushed(k, "energy.txt")) return 3;
  FILE *energy = fopen(path, "a");
  if (getenv("CONTROL")) fputs("# step\n", energy);
  for (int step = from.step + 1; step <= steps; step++) {
    if (step % 2 == 0) fprintf(energy, "%d\n", step);
    if (kedge_checkpoint(k, step, KEDGE_REQUIRED)) return printf("refused: %s\n", kedge_error(k)), 4;
  }
  return fclose(energy) || kedge_close(k);
}
C
c++ -O2 -o ../model ../model.cc -I"$P/include" -L"$P/lib" -Wl,-rpath,"$P/lib" -lkedge || no_setup "no C++ compiler"
run --ranks 1 --max-failures 1 -- ../model >../log 2>&1
[ $? = 70 ] && [ ! "$(steps durable)" ] && grep -qF 'kedge_output_flushed(k, "energy.txt")' ../log || wrong "no call was asked for: $(cat ../log)"
run --ranks 1 --max-failures 2 -- ../model declared >../log 2>&1; status=$?
[ $status = 0 ] && [ "$(grep -v '#' energy.txt | xargs)" = "2 4" ] && right "the job finishes"
wrong "the job gave $status: $(grep -m1 refused ../log)"
