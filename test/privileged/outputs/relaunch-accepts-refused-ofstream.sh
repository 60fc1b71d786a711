#!/bin/bash
# A C++ model writes its output's header as it sets a new case up, and saves step 0. It then appends rows through an ofstream that it
# neither flushes nor declares. There is no fault: the call of step 5 refuses the stream, so the model exits, and `kedge run` relaunches it.
# Wrong: the relaunch is accepted with the same stream, and saves checkpoints without their rows, until the buffer first spills. It is
# then refused and relaunched again. The job ends with 0, and its output lacks most steps.
# Right (promise 15): the output has each step once, or the job fails and saves no step whose rows are in the stream.
# With CONTROL=1 the model flushes its stream, and declares that.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.cpp <<'CPP'
#include <fstream>
#include <iomanip>
#include <iostream>
#include <kedge.h>
#define MUST(ok) if (!(ok)) return std::cerr << "refused: " << kedge_error(k) << '\n', 1
static bool save(kedge_t *k, long step) { return !kedge_checkpoint(k, step, KEDGE_REQUIRED) && !kedge_wait(k, KEDGE_SAVED, -1, nullptr); }
int main() {
  kedge_t *k;
  kedge_info_t from;
  char path[4096];
  MUST(!kedge_open(&k, nullptr) && !kedge_output_path(k, "energy.txt", path, sizeof path) && kedge_restore(k, &from) >= 0);
  if (!from.id) {
    std::ofstream(path) << "0 is the first step\n";
    MUST(save(k, 0));
  }
  std::ofstream energy(path, std::ios::app);
  for (long step = from.step + 1; step <= 200; step++) {
    energy << step << std::setw(80) << step * step << '\n';
#ifdef CONTROL
    MUST(energy.flush() && !kedge_output_flushed(k, "energy.txt"));
#endif
    if (step % 5 == 0) MUST(save(k, step));
  }
  energy.close();
  return kedge_close(k);
}
CPP
c++ -O1 ${CONTROL:+-DCONTROL} -o ../model ../model.cpp -I"$P/include" -L"$P/lib" -Wl,-rpath,"$P/lib" -lkedge || no_setup "cannot build the model"
run --ranks 1 -- ../model >../log 2>&1
status=$?
cat ../log
if [ $status != 0 ]; then
  grep -q '^refused.*energy.txt' ../log || no_setup "the job gave $status"
  [ "$(steps saved)$(steps durable)" = 0 ] && right "the stream stayed refused"
  wrong "the job gave $status, but saved the steps $(steps durable) without their rows"
fi
cut -d' ' -f1 energy.txt | cmp -s - <(seq 0 200) && right "the output has each step once"
wrong "the job ended with 0, and its output has $(wc -l <energy.txt) of 201 rows: $(cut -d' ' -f1 energy.txt | head -n 4 | xargs) ..."
