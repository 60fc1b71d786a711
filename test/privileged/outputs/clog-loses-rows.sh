#!/bin/bash
# A C++ model turns sync_with_stdio off, reopens standard error on its output's path, and writes its rows to std::clog. It crashes once, after two checkpoints.
# Wrong: Kedge neither flushes that stream nor refuses it. The checkpoints are saved without their rows, and the job ends with 0.
# Right (outputs.md: a C++ stream is refused until it is declared; std::cout is flushed): every row, or a refusal. With CONTROL=1 the model uses standard output and std::cout.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.cc <<'C'
#include <kedge.h>
#include <unistd.h>

#include <iostream>

int main() {
  std::ios::sync_with_stdio(false);
  kedge_t *k;
  kedge_info_t from;
  char path[4096];
  if (kedge_open(&k, nullptr) || kedge_output_path(k, "rows", path, sizeof path) || kedge_restore(k, &from) < 0) return 2;
  if (!freopen(path, "a", getenv("CONTROL") ? stdout : stderr)) return 2;
  std::ostream &rows = getenv("CONTROL") ? std::cout : std::clog;
  for (long step = from.step + 1; step <= 4; step++) {
    rows << step << '\n';
    if (step == 3 && !from.step) _exit(1);
    if (kedge_checkpoint(k, step, KEDGE_REQUIRED) == KEDGE_EINVAL) return 3;
    if (kedge_wait(k, KEDGE_SAVED, -1, nullptr)) return 2;
  }
  rows.flush();
  return kedge_close(k);
}
C
g++ -O2 -o ../model ../model.cc -I"$P/include" -L"$P/lib" -Wl,-rpath,"$P/lib" -lkedge || no_setup "cannot build the model"
run --ranks 1 --no-retry 3 -- ../model >../log 2>&1; status=$?
grep -q 'exit status 3' ../log && right "the stream is refused"
[ $status = 0 ] || no_setup "the job: $(cat ../log)"
[ "$(xargs <rows)" = "1 2 3 4" ] && right "the output has every row"
wrong "status 0, and the output has only the rows $(xargs <rows)"
