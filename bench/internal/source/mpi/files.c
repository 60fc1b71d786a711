#include <stdio.h>
#include <unistd.h>

#include "bench.h"

bool write_state(const char *path, bool sync) {
  FILE *file = fopen(path, "w");
  if (!file) return false;
  setbuf(file, NULL);
  bool ok = true;
  for (int i = 0; i < REGIONS; i++) ok = ok && fwrite(regions[i].ptr, regions[i].bytes, 1, file) == 1;
  ok = ok && (!sync || fsync(fileno(file)) == 0);
  return fclose(file) == 0 && ok;
}

bool read_state(const char *path) {
  FILE *file = fopen(path, "r");
  if (!file) return false;
  bool ok = true;
  for (int i = 0; i < REGIONS; i++) ok = ok && fread(regions[i].ptr, regions[i].bytes, 1, file) == 1;
  return fclose(file) == 0 && ok;
}
