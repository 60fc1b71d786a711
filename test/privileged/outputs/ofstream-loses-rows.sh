#!/bin/bash
# A C++ model appends to an output through an ofstream, and ends its rows with '\n'. It is killed after the save of step 10, and resumes.
# Wrong: the rows in the stream's buffer are missing from the output, and no call fails.
# Right (promise 15): the output has each step once, or the stream is refused before any step is saved. With CONTROL=1 the model flushes each row.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.cpp <<'CPP'
#include <csignal>
#include <cstdlib>
#include <fstream>
#include <iostream>
#include <kedge.h>
#define MUST(ok) if (!(ok)) return std::cerr << "refused: " << kedge_error(k) << '\n', 1
int main(int, char **argv) {
  kedge_t *k;
  kedge_info_t from;
  char path[4096];
  MUST(!kedge_open(&k, nullptr) && !kedge_output_path(k, "energy.txt", path, sizeof path) && kedge_restore(k, &from) >= 0);
  std::ofstream energy(path, std::ios::app);
  for (long step = from.step + 1; step <= 20; step++) {
    energy << step << '\n';
    if (getenv("CONTROL")) energy.flush();
    if (step % 5 == 0) MUST(!kedge_checkpoint(k, step, KEDGE_REQUIRED) && !kedge_wait(k, KEDGE_SAVED, -1, nullptr));
    if (step == atol(argv[1])) raise(SIGKILL);
  }
  energy.close();
  return kedge_close(k);
}
CPP
c++ -O1 -o model model.cpp -I"$P/include" -L"$P/lib" -Wl,-rpath,"$P/lib" -lkedge || no_setup "cannot build the model"
cluster up --nodes 2 --racks 2
on ./model 10 >first.log 2>&1
if [ -z "$(steps saved)$(steps durable)" ]; then
  grep -q 'refused.*energy.txt' first.log && right "the stream was refused before any save"
  no_setup "the first run: $(cat first.log)"
fi
on ./model 0 >second.log 2>&1 || wrong "the job cannot resume: $(tail -n 1 second.log)"
seq 20 | cmp -s - energy.txt && right "the output has each step once"
wrong "the job ended with 0, and its output has only the steps $(xargs <energy.txt)"
