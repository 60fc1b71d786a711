// Appends each step to an output through an ofstream, and declares that it flushes that. It does so only if it has an argument.
#include <kedge.h>

#include <fstream>

int main(int argc, char **) {
  kedge_t *k;
  char path[4096];
  int step = 0;
  if (kedge_open(&k, nullptr) || kedge_protect(k, "step", &step, sizeof step) || kedge_output_path(k, "rows", path, sizeof path) || kedge_restore(k, nullptr) < 0) return 1;
  if (kedge_output_flushed(k, "rows")) return 1;
  std::ofstream rows(path, std::ios::app);
  while (step < 20) {
    rows << ++step << '\n';
    if (argc > 1) rows.flush();
    if (step % 5 == 0 && kedge_checkpoint(k, step, KEDGE_REQUIRED) < 0) return 1;
  }
  rows.close();
  return kedge_close(k) < 0;
}
