/* The outputs that `kedge run --output` gives, in KEDGE_OUTPUT_0, KEDGE_OUTPUT_1 and so on. See internal/adapt/outputs. */
#include "private.h"

static const char *given_pattern(int index) {
  char variable[32];
  snprintf(variable, sizeof variable, "KEDGE_OUTPUT_%d", index);
  return kdg_env("KEDGE_OUTPUT_DIR") ? kdg_env(variable) : NULL;
}

/* Replaces {rank}, or {rank:N} for at least N digits. Returns false if the output is not this rank's. */
static bool name_for_rank(const char *pattern, int rank, char name[MAX_NAME + 1]) {
  const char *field = strstr(pattern, "{rank"), *end = field ? strchr(field, '}') : NULL;
  if (!end) return snprintf(name, MAX_NAME + 1, "%s", pattern), !rank;
  snprintf(name, MAX_NAME + 1, "%.*s%0*d%s", (int)(field - pattern), pattern, field[5] == ':' ? atoi(field + 6) : 0, rank, end + 1);
  return true;
}

bool kdg_next_given(const kedge_t *k, int *index, char name[MAX_NAME + 1]) {
  while (given_pattern(*index))
    if (name_for_rank(given_pattern((*index)++), k->rank, name)) return true;
  return false;
}

bool kdg_first_given(char absolute[RUN_FILE_PATH_BYTES]) {
  char name[MAX_NAME + 1];
  if (!given_pattern(0)) return false;
  name_for_rank(given_pattern(0), 0, name);
  snprintf(absolute, RUN_FILE_PATH_BYTES, "%s%s%s", *name == '/' ? "" : kdg_env("KEDGE_OUTPUT_DIR"), *name == '/' ? "" : "/", name);
  return true;
}

/* Rank 0 would measure the file at its own checkpoint call, when this rank may be at another step. */
static int refuse_other_writer(kedge_t *k, const char *name) {
  return kdg_fail(k, KEDGE_EINVAL, "rank %d writes to \"%s\", but --output takes a plain name for rank 0's file; give each rank a file of its own, "
                  "with {rank} in the name, or use only kedge_output_path", k->rank, name);
}

int kdg_check_not_given(kedge_t *k, const char *name) {
  for (int i = 0; k->rank && given_pattern(i); i++)
    if (!strcmp(given_pattern(i), name)) return refuse_other_writer(k, name);
  return KEDGE_OK;
}

int kdg_check_given_writers(kedge_t *k) {
  for (int i = 0; given_pattern(i); i++) {
    char name[MAX_NAME + 1], variable[32];
    snprintf(variable, sizeof variable, "KEDGE_OUTPUT_REAL_%d", i);
    if (!name_for_rank(given_pattern(i), k->rank, name) && kdg_env(variable) && kdg_has_written(kdg_env(variable))) return refuse_other_writer(k, name);
  }
  return KEDGE_OK;
}
