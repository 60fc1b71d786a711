// A model that forgets its random generator.
#include <kedge.h>
#include <random>

namespace weather {
std::mt19937_64 generator;
}

int main() {
  static uint64_t rain;
  kedge_t *k;
  kedge_info_t from;
  if (kedge_open(&k, nullptr) || kedge_protect(k, "rain", &rain, sizeof rain) || kedge_restore(k, &from) < 0) return 1;
  for (int64_t step = from.step + 1; step <= 2; step++) {
    rain += weather::generator();
    if (kedge_checkpoint(k, step, KEDGE_REQUIRED)) return 1;
  }
  return kedge_close(k);
}
