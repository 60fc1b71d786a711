#!/bin/bash
# A C++ model writes one output with fprintf. From step 2 on it also writes another through an ofstream, which it neither flushes nor declares.
# It is killed once, in step 5.
# Wrong: the ofstream is trusted, since the first output was a C stream. The job ends with 0, and the rows of the saved steps 2 to 4 are in no file.
# Right (promise 15; "A C++ stream is refused until you declare that"): it is refused, or no row is lost. CONTROL=1 leaves the kill out.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.cc <<'C'
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <kedge.h>
#define MUST(ok) if (!(ok)) return printf("refused: %s\n", kedge_error(k)), 1

int main() {
  char first[4096], second[4096];
  kedge_t *k;
  kedge_info_t from;
  MUST(!kedge_open(&k, NULL) && kedge_probe(k, &from) >= 0 && !kedge_output_path(k, "energy.txt", first, sizeof first));
  if (from.step >= 2) MUST(!kedge_output_path(k, "ice.txt", second, sizeof second));
  MUST(kedge_restore(k, &from) >= 0);
  FILE *energy = fopen(first, "a");
  std::ofstream ice;
  for (int step = from.step + 1; step <= 6; step++) {
    if (step == 2) MUST(!kedge_output_path(k, "ice.txt", second, sizeof second));
    if (step >= 2 && !ice.is_open()) ice.open(second, std::ios::app);
    fprintf(energy, "%d\n", step);
    if (step >= 2) ice << step << '\n';
    if (step == 5 && !from.step && !getenv("CONTROL")) raise(SIGKILL);
    MUST(!kedge_checkpoint(k, step, KEDGE_REQUIRED) && !kedge_wait(k, KEDGE_SAVED, -1, NULL));
  }
  ice.close();
  return fclose(energy) || kedge_close(k);
}
C
c++ -O2 -o ../model ../model.cc -I"$P/include" -L"$P/lib" -Wl,-rpath,"$P/lib" -lkedge || no_setup "no C++ compiler"
run --ranks 1 -- ../model >../log 2>&1; status=$?
grep -q 'refused.*C++ stream' ../log && right "the stream is refused"
[ $status = 0 ] || no_setup "the job gave $status: $(cat ../log)"
cmp -s ice.txt <(seq 2 6) && right "the output has each step once"
wrong "status 0, and the output and its cuts have only the steps $(cat ice.txt ice.txt.cut-* 2>/dev/null | xargs)"
