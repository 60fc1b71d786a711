/* What a memo was made for. A rank recalls one only if it would have written just the same. */
#include "memo.h"

#include <inttypes.h>

struct stamps kdg_read_stamps(void) {
  const char *text = kdg_env("KEDGE_MEMO");
  struct stamps s = {0};
  bool valid = text && sscanf(text, "%" SCNu64 ":%" SCNu64, &s.launch, &s.floor) == 2;
  return valid && s.floor && s.floor <= s.launch && s.launch <= INT64_MAX ? s : (struct stamps){0};
}

/* Returns the process's arguments, each with a line's end after it, for the caller to free, or NULL. */
static char *read_arguments(void) {
  char *text = NULL;
  size_t bytes = 0;
  FILE *from = fopen("/proc/self/cmdline", "re"), *to = open_memstream(&text, &bytes);
  for (int letter; from && to && (letter = getc(from)) != EOF;) putc(letter ? letter : '\n', to);
  bool whole = from && !ferror(from);
  if (from) fclose(from);
  if (to && !fclose(to) && whole) return text;
  return free(text), NULL;
}

/* Whether the command of `kedge run` names this very program: see internal/run/programs.go. A #! line adds up to two words. */
static bool is_in_command(const char *arguments) {
  const char *programs = kdg_env("KEDGE_PROGRAMS"), *word = arguments;
  for (int skipped = 0; programs && *word && skipped <= 2; skipped++) {
    size_t length = strcspn(word, "\n");
    const char *slash = memrchr(word, '/', length);
    char hash[SUM_DIGITS + 1];
    snprintf(hash, sizeof hash, "%016" PRIx64, kdg_hash(0, slash ? slash + 1 : word));
    if (strstr(programs, hash)) return true;
    word += length + (word[length] != 0);
  }
  return false;
}

/* The maker of the set-up before is part of it, since this one's results may rest on that one's. */
char *kdg_purpose(kedge_t *k, const char *key, const char *state, const char **why_not) {
  const struct memos *m = k->memos;
  const char *input = kdg_env("KEDGE_INPUT");
  char directory[PATH_MAX], *purpose = NULL, *arguments = read_arguments();
  *why_not = "the program's code, arguments or directory cannot be read";
  if (!m->begun) kdg_sum_code(k);
  bool known = arguments && m->code.known && getcwd(directory, sizeof directory);
  if (known && !input && !is_in_command(arguments))
    *why_not = "a script has started the program, and may give it another input at each launch; have it name the input in KEDGE_INPUT";
  else if (known && asprintf(&purpose,
                             "launch %" PRIu64 "\njob %s\nrank %d of %d\norder %" PRIu32 " after %" PRIu64 "\nprogram %" PRIx64 "\narguments %" PRIx64
                             "\ndirectory %" PRIx64 "\ninput %" PRIx64 "\nstate %s\nkey %s",
                             m->stamps.floor, k->job, k->rank, k->size, m->begun, m->maker, m->code.sum, kdg_hash(0, arguments), kdg_hash(0, directory),
                             kdg_hash(0, input), state, key) < 0)
    purpose = NULL;
  free(arguments);
  return purpose;
}
