#!/bin/bash
# A C++ model has 2 GiB of work arrays that are no part of its state, and a C stream for an output that has had no row yet. It saves one number.
# If that is refused, it declares the output, and tries again.
# Wrong: the first call reads all that memory, to see whether an ofstream owns the stream.
# Right (promise 6): the calls take under 100 ms of the thread's own time. With CONTROL=1 the stream has had a row.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.cc <<'END'
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <fstream>
#include <vector>
#include <kedge.h>

std::vector<char> work(2ul << 30, 1);

static long milliseconds() {
  timespec t;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t);
  return t.tv_sec * 1000 + t.tv_nsec / 1000000;
}

int main() {
  kedge_t *k;
  long step = 1;
  char path[4096];
  if (kedge_open(&k, nullptr) || kedge_protect(k, "step", &step, sizeof step) || kedge_output_path(k, "storms.txt", path, sizeof path) || kedge_restore(k, nullptr) < 0) return 1;
  FILE *rows = fopen(path, "a");
  if (getenv("CONTROL")) fputs("none\n", rows);
  long began = milliseconds();
  if (kedge_checkpoint(k, step, KEDGE_REQUIRED) && (kedge_output_flushed(k, "storms.txt") || kedge_checkpoint(k, step, KEDGE_REQUIRED))) return 1;
  long pause = milliseconds() - began;
  std::ofstream("../pause") << pause << "\n";
  return kedge_wait(k, KEDGE_SAVED, 100, nullptr) || fclose(rows) || kedge_close(k);
}
END
g++ -O2 -o ../model ../model.cc -I"$P/include" -L"$P/lib" -Wl,-rpath,"$P/lib" -lkedge || no_setup "cannot build the model"
run --ranks 1 --max-failures 1 -- ../model && read -r pause <../pause || no_setup "the job"
((pause < 100)) && right "the call took $pause ms"
wrong "a call for one number took $pause ms"
