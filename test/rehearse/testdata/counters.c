/* A model that saves none of its eleven counters. Only one matters, and only after the last checkpoint. */
#include <kedge.h>
#include <stdio.h>

long a, b, c, d, e, f, g, h, i, j;
int steps;

int main(void) {
  static int64_t step;
  kedge_t *k;
  if (kedge_open(&k, NULL) || kedge_protect(k, "step", &step, sizeof step) || kedge_restore(k, NULL) < 0) return 1;
  while (step < 2) {
    a++, b++, c++, d++, e++, f++, g++, h++, i++, j++, steps++;
    if (kedge_checkpoint(k, ++step, KEDGE_REQUIRED)) return 1;
  }
  fprintf(fopen("result.txt", "w"), "%d\n", steps);
  return kedge_close(k);
}
