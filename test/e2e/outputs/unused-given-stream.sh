#!/bin/bash
# A C++ model echoes its settings through an ofstream. It has a C stream for a file of --output, whose first row comes after the first checkpoint.
# Wrong: the model is refused with no way on, or that way does not work.
# Right (outputs.md): the refusal names a call, with which the job finishes. With CONTROL=1 the model has that call from the start.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.cc <<'C'
#include <cstdio>
#include <cwchar>
#include <fstream>
#include <kedge.h>

int main(int argc, char **) {
  kedge_t *k;
  kedge_info_t from;
  std::ofstream("settings-used") << argc;
  FILE *storms = fopen("storms", "a");
  if (argc > 1) fwide(storms, -1);
  if (kedge_open(&k, NULL) || kedge_restore(k, &from) < 0) return 3;
  for (int step = from.step + 1; step <= 4; step++) {
    if (step % 2 == 0) fprintf(storms, "%d\n", step);
    if (kedge_checkpoint(k, step, KEDGE_REQUIRED)) return puts(kedge_error(k)), 4;
  }
  return fclose(storms) || kedge_close(k);
}
C
c++ -O2 -o ../model ../model.cc -I"$P/include" -L"$P/lib" -Wl,-rpath,"$P/lib" -lkedge || no_setup "cannot build the model"
run_flags+=(--ranks 1 --max-failures 1 --output storms)
if ! control; then
  run -- ../model >../log 2>&1
  [ $? = 70 ] && [ ! "$(steps durable)" ] && grep -qF 'fwide(stream, -1)' ../log || wrong "no call was asked for: $(cat ../log)"
fi
run -- ../model marked || wrong "with that call, the job gave $?"
[ "$(xargs <storms)" = "2 4" ] || wrong "the output has $(xargs <storms)"
right "the job finishes"
