// hoarder WAY: writes steps 1 to 20 to the file "own", through an ofstream, through stdio, or through cout with or without a buffer of its own.
// It never flushes, and saves every fifth step. The first launch is killed at step 12.
#include <kedge.h>

#include <csignal>
#include <fstream>
#include <iostream>

int main(int, char **argv) {
  const std::string way = argv[1];
  std::ofstream file;
  if (way == "ofstream") file.open("own");
  if (way == "unsynced") std::ios::sync_with_stdio(false);
  FILE *stream = way == "stdio" ? fopen("own", "w") : nullptr;
  kedge_t *k;
  int step = 0;
  if (kedge_open(&k, nullptr) || kedge_protect(k, "step", &step, sizeof step) || kedge_restore(k, nullptr) < 0) return fputs(kedge_error(k), stderr), 1;
  while (step < 20) {
    if (stream) fprintf(stream, "%d\n", ++step);
    else (file.is_open() ? file : std::cout) << ++step << '\n';
    if (step == 12 && atoi(getenv("KEDGE_LAUNCH")) == 1) raise(SIGKILL);
    if (step % 5 == 0 && (kedge_checkpoint(k, step, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, 60, nullptr))) return fputs(kedge_error(k), stderr), 1;
  }
  return kedge_close(k) < 0;
}
