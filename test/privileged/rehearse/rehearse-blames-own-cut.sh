#!/bin/bash
# Three sound models append to outputs that they name to Kedge. One begins a new output each month, as outputs.md advises,
# one names its output through a link to a directory, and one enters a directory first.
# Wrong: the rehearsal takes the NAME.cut-1 that Kedge's own restore has made for the job's, and says BAD RESTART.
# Right: EXACT, as in 0.5.0. CONTROL=1 has one output with a plain name.
. "$(dirname "$0")/../../lib/lib.sh"
mkdir -p job/sub; cd job; ln -s sub link
cat >../model.c <<'M'
#include <kedge.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#define IS(word) !strcmp(argv[1], word)
#define MUST(call) do { if ((call) < 0) return puts(kedge_error(k)), 1; } while (0)

int main(int argc, char **argv) {
  long u = 0;
  char name[99] = "rows", path[4096];
  kedge_t *k;
  kedge_info_t from;
  if (IS("entered") && chdir("sub")) return 1;
  if (IS("linked")) strcpy(name, "link/rows");
  MUST(kedge_open(&k, NULL));
  MUST(kedge_protect(k, "u", &u, sizeof u));
  if (!IS("monthly")) MUST(kedge_output_path(k, name, path, sizeof path));
  MUST(kedge_restore(k, &from));
  for (long month = from.step + 1; month <= 12; month++) {
    sprintf(name, "month%ld", month);
    if (IS("monthly")) MUST(kedge_output_path(k, name, path, sizeof path));
    FILE *rows = fopen(path, "a");
    fprintf(rows, "%ld\n", u += month), fclose(rows);
    if (IS("monthly")) MUST(kedge_unprotect(k, name));
    MUST(kedge_checkpoint(k, month, KEDGE_REQUIRED));
  }
  return kedge_close(k) < 0;
}
M
build ../model.c job/model
blamed=
for how in $(control && echo plain || echo monthly linked entered); do
  timeout -k 10 120 "$K" rehearse -- ./model "$how" >../log 2>&1; status=$?
  cat ../log
  [ $status = 0 ] && continue
  grep -q 'cut-[0-9]*" is extra' ../log || no_setup "status $status for $how"
  blamed+=" $how ($status)"
done
[ -z "$blamed" ] || wrong "Kedge's own cut is held against the job:$blamed"
right "EXACT"
