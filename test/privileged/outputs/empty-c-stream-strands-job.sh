#!/bin/bash
# A C++ model echoes its settings through an ofstream, and writes its monthly outputs only with fprintf. At a month's end it finishes
# one output, opens the next, and checkpoints. Nothing fails.
# Wrong: a month in, that call takes the new C stream for a C++ one and fails. So does each relaunch, and the job gives up.
# Right: as in 0.5.0, the job ends with each step once, or it is refused before any save, and ends so once it has added
# the call that it was told to. CONTROL=1 builds it without the ofstream.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.cpp <<'CPP'
#include <cstdio>
#include <fstream>
#include <kedge.h>
#define MUST(ok) if (!(ok)) return printf("refused: %s\n", kedge_error(k)), 1
int main(int argc, char **) {
  const long last = 25;
#ifndef CONTROL
  std::ofstream("settings-used") << last;
#endif
  kedge_t *k;
  kedge_info_t from;
  char name[32], path[4096];
  MUST(!kedge_open(&k, nullptr) && kedge_probe(k, &from) >= 0);
  snprintf(name, sizeof name, "month-%ld.txt", (long)from.step / 10);
  MUST(!kedge_output_path(k, name, path, sizeof path) && kedge_restore(k, &from) >= 0);
  MUST(argc < 2 || !kedge_output_flushed(k, name));
  FILE *rows = fopen(path, "a");
  for (long step = from.step + 1; step <= last; step++) {
    fprintf(rows, "%ld\n", step);
    if (step % 10 == 0) {
      fclose(rows);
      MUST(!kedge_unprotect(k, name));
      snprintf(name, sizeof name, "month-%ld.txt", step / 10);
      MUST(!kedge_output_path(k, name, path, sizeof path));
      MUST(argc < 2 || !kedge_output_flushed(k, name));
      rows = fopen(path, "a");
    }
    if (step % 5 == 0) MUST(!kedge_checkpoint(k, step, KEDGE_REQUIRED) && !kedge_wait(k, KEDGE_SAVED, -1, nullptr));
  }
  fclose(rows);
  return kedge_close(k);
}
CPP
c++ -O2 ${CONTROL:+-DCONTROL} -o ../model ../model.cpp -I"$P/include" -L"$P/lib" -Wl,-rpath,"$P/lib" -lkedge || no_setup "cannot build the model"
run --ranks 1 --max-failures 2 -- ../model >../log 2>&1
status=$?
cat ../log
if [ $status != 0 ]; then
  grep -q '^refused' ../log || no_setup "the job gave $status"
  [ -n "$(steps saved)$(steps durable)" ] && wrong "the job gave $status after saving step $(steps durable): $(grep -m1 ^refused ../log)"
  grep -q kedge_output_flushed ../log || wrong "the refusal names no way on"
  run --ranks 1 --max-failures 1 -- ../model declared || wrong "with that call, the job gave $?"
fi
cat month-[012].txt | cmp -s - <(seq 25) && right "the outputs have each step once"
wrong "the outputs have the steps $(cat month-[012].txt | xargs)"
