// mixed-printer WAY: prints a header with stdio, and steps 1 to 20 through Fortran or an unsynced cout.
// It never flushes those, and saves every fifth step. The first launch is killed at step 12.
#include <kedge.h>

#include <csignal>
#include <iostream>

extern "C" void print_step(int step);

int main(int, char **argv) {
  std::ios::sync_with_stdio(false);
  puts("header"), fflush(stdout);
  kedge_t *k;
  int step = 0;
  if (kedge_open(&k, nullptr) || kedge_protect(k, "step", &step, sizeof step) || kedge_restore(k, nullptr) < 0) return fputs(kedge_error(k), stderr), 1;
  while (step < 20) {
    if (argv[1] == std::string("cout")) std::cout << ++step << '\n';
    else print_step(++step);
    if (step == 12 && atoi(getenv("KEDGE_LAUNCH")) == 1) raise(SIGKILL);
    if (step % 5 == 0 && (kedge_checkpoint(k, step, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, 60, nullptr))) return fputs(kedge_error(k), stderr), 1;
  }
  return kedge_close(k) < 0;
}
