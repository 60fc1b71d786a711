/* Protects memory that ends in the way that the argument names, and prints what a restore says of it. */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static __attribute__((noinline)) void protect_local(kedge_t *k) {
  double local[1000] = {0};
  kedge_protect(k, "u", local, sizeof local);
}

int main(int argc, char **argv) {
  kedge_t *k;
  if (argc != 2 || kedge_open(&k, NULL)) return 1;
  void *u = calloc(1000, 8);
  kedge_protect(k, "u", u, 8000);
  if (!strcmp(argv[1], "heap")) free(u);
  if (!strcmp(argv[1], "stack")) protect_local(k);
  puts(kedge_restore(k, NULL) < 0 ? kedge_error(k) : "accepted");
  return kedge_close(k);
}
