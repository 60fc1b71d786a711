/* A program that finds nothing left to do, and so closes Kedge with no restore. */
#include <kedge.h>
#include <stddef.h>

int main(void) {
  kedge_t *k;
  return kedge_open(&k, NULL) || kedge_close(k);
}
