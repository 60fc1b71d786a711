/* usage: veloc-sparse save|restore|dirty|limited. Uses 8 MiB of a region of 128, and prints the MiB that the process has at its end.
 * dirty fills the region before the restore, and limited leaves no address space for a copy of it. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <veloc.h>

enum { BYTES = 128 << 20, USED = 8 << 20 };

static long status_kib(const char *format) {
  char line[256];
  long kib = 0;
  FILE *status = fopen("/proc/self/status", "r");
  while (fgets(line, sizeof line, status) && sscanf(line, format, &kib) != 1) continue;
  fclose(status);
  return kib;
}

static char value(size_t at) { return at < USED ? (char)(at % 251) : 0; }

int main(int argc, char **argv) {
  char *region = calloc(BYTES, 1);
  if (argc < 2 || VELOC_Init_single(0, "veloc.cfg") || VELOC_Mem_protect(0, region, BYTES, 1)) return 2;
  if (!strcmp(argv[1], "save")) {
    for (size_t at = 0; at < USED; at++) region[at] = value(at);
    if (VELOC_Checkpoint("state", 1) || VELOC_Checkpoint_wait()) return 2;
  } else {
    if (!strcmp(argv[1], "dirty")) memset(region, 255, BYTES);
    if (VELOC_Restart_test("state", 0) != 1) return 2;
    rlim_t tight = status_kib("VmSize: %ld") * 1024 + USED;
    if (!strcmp(argv[1], "limited") && setrlimit(RLIMIT_AS, &(struct rlimit){tight, tight})) return 2;
    if (VELOC_Restart_begin("state", 1) || VELOC_Recover_mem() || VELOC_Restart_end(1)) return 1;
  }
  for (size_t at = 0; at < BYTES; at++)
    if (region[at] != value(at)) return printf("byte %zu is wrong\n", at), 1;
  printf("%ld\n", status_kib("RssAnon: %ld") >> 10);
  return VELOC_Finalize(1);
}
