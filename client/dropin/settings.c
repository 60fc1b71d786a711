/* Both libraries' settings are lines of `key = value`. An SCR descriptor has several pairs on a
 * line, and "CKPT=0 TYPE=XOR" sets the key "CKPT:0 TYPE". */
#define _GNU_SOURCE
#include <ctype.h>
#include <envz.h>
#include <errno.h>
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "dropin.h"

enum { FILE_BYTES = 16 << 20 };
#define BLANK " \t\r\n"

static struct table {
  char *entries;
  size_t bytes;
} tables[FROM_FILE + 1], used;

/* Copies text up to one of stop, without its quotes and with $NAME and ${NAME} replaced. */
static const char *scan_value(const char *text, const char *stop, char value[SETTING_BYTES]) {
  if (*text == '"' || *text == '\'') stop = *text++ == '"' ? "\"" : "'";
  size_t length = 0;
  for (; *text && !strchr(stop, *text);) {
    char name[128];
    int end = 0;
    const char *piece = text;
    size_t bytes = 1;
    if (*text == '$' &&
        (sscanf(text, "${%127[A-Za-z0-9_]}%n", name, &end), end || sscanf(text, "$%127[A-Za-z0-9_]%n", name, &end) == 1))
      bytes = strlen(piece = getenv(name) ? getenv(name) : "");
    text += end ? end : 1;
    if (length + bytes >= SETTING_BYTES) return NULL;
    memcpy(value + length, piece, bytes);
    length += bytes;
  }
  while (length > 0 && isspace((unsigned char)value[length - 1])) length--;
  value[length] = 0;
  return text + (*text == '"' || *text == '\'');
}

static bool is_descriptor(const char *key) { return !strcmp(key, "CKPT") || !strcmp(key, "STORE") || !strcmp(key, "GROUPS"); }

bool settings_parse(const char *line, const char *prefix, enum source source, char query[SETTING_BYTES]) {
  char key[SETTING_BYTES], value[SETTING_BYTES];
  size_t parent = snprintf(key, sizeof key, "%s", prefix);
  *query = 0;
  for (bool in_descriptor = false;;) {
    line += strspn(line, BLANK);
    if (!*line || strchr("#;[", *line)) return true;
    size_t length = parent;
    for (; (isalnum((unsigned char)*line) || *line == '_') && length < sizeof key - 1; line++)
      key[length++] = toupper((unsigned char)*line);
    key[length] = 0;
    line += strspn(line, BLANK);
    if (length == parent || (*line && *line != '=' && *line != ':')) return false;
    if (!*line) return strcpy(query, key);

    bool opens = is_descriptor(key);
    line += 1 + strspn(line + 1, BLANK);
    /* VeloC's files, whose keys get a prefix, also have comments after a semicolon. */
    if (!(line = scan_value(line, opens || in_descriptor ? "#" BLANK : *prefix ? "#;" : "#", value))) return false;
    if (opens) {
      parent = length + snprintf(key + length, sizeof key - length, ":%s ", value);
      if (parent >= sizeof key) return false;
      for (char *equals; (equals = strchr(key, '='));) *equals = ':'; /* envz ends a key there */
      in_descriptor = true;
    } else if (!*value) {
      envz_remove(&tables[source].entries, &tables[source].bytes, key);
    } else if (envz_add(&tables[source].entries, &tables[source].bytes, key, value)) {
      return false;
    }
  }
}

/* Returns the file's length, or -1. */
static int read_text(const char *path, bool must_exist, char *text) {
  FILE *file = fopen(path, "re");
  if (!file && errno == ENOENT && !must_exist) return 0;
  size_t length = file ? fread(text, 1, FILE_BYTES, file) : 0;
  bool ok = (file && !ferror(file)) || dropin_tell("cannot read the config file %s: %m", path);
  if (file) fclose(file);
  if (ok && (length == FILE_BYTES || memchr(text, 0, length)))
    ok = dropin_tell("the config file %s is not plain text under 16 MiB; if it is UTF-16, save it as UTF-8", path);
  return ok ? (int)length : -1;
}

bool settings_load(const char *path, const char *prefix, bool must_exist) {
  char *text = calloc(FILE_BYTES + 1, 1), query[SETTING_BYTES];
  int length = -1;
  if (dropin_everywhere(text || dropin_no_memory()) && dropin.rank == 0) length = read_text(path, must_exist, text);
  if (dropin.comm != MPI_COMM_NULL) {
    MPI_Bcast(&length, 1, MPI_INT, 0, dropin.comm);
    if (length > 0) MPI_Bcast(text, length, MPI_CHAR, 0, dropin.comm);
  }
  bool ok = length >= 0;
  char *line = ok && !strncmp(text, "\xef\xbb\xbf", 3) ? text + 3 : text;
  for (int number = 1; ok && *line; number++) {
    char *end = line + strcspn(line, "\r\n"), *next = end + (*end != 0) + (end[0] == '\r' && end[1] == '\n');
    *end = 0;
    if (!settings_parse(line, prefix, FROM_FILE, query) || *query)
      ok = dropin_tell("%s, line %d: expected KEY = VALUE, each under %d bytes, but found \"%.80s\"", path, number, SETTING_BYTES,
                       line);
    line = next;
  }
  free(text);
  return ok;
}

const char *settings_peek(const char *key) {
  const char *value = getenv(key);
  for (int source = FROM_FILE; source >= 0 && (!value || !*value); source--)
    value = envz_get(tables[source].entries, tables[source].bytes, key);
  return value;
}

const char *settings_get(const char *key) {
  envz_add(&used.entries, &used.bytes, key, "");
  return settings_peek(key);
}

bool settings_number(const char *key, double *value) {
  const char *text = settings_get(key);
  if (!text) return true;
  char *end;
  *value = strtod(text, &end);
  return (end != text && !end[strspn(end, BLANK)] && isfinite(*value) && *value >= 0) ||
         dropin_tell("%s is \"%s\"; give a number, 0 or more, with no unit", key, text);
}

bool settings_flag(const char *key, int *value) {
  static const char *const words[] = {"0", "1", "no", "yes", "false", "true", "off", "on"};
  const char *text = settings_get(key);
  if (!text) return true;
  for (size_t i = 0; i < sizeof words / sizeof *words; i++) {
    *value = i % 2;
    if (!strcasecmp(text, words[i])) return true;
  }
  return dropin_tell("%s is \"%s\"; give 0 or 1", key, text);
}

/* entry is KEY=VALUE. A descriptor is named once, by its first word. */
static void note_unused(struct table *unused, const char *entry) {
  char key[SETTING_BYTES];
  snprintf(key, sizeof key, "%.*s", (int)strcspn(entry, "=:"), entry);
  if (!envz_entry(used.entries, used.bytes, entry)) envz_add(&unused->entries, &unused->bytes, key, NULL);
}

void settings_report_unused(const char *prefix) {
  struct table unused = {0};
  for (struct table *t = tables; t <= &tables[FROM_FILE]; t++)
    for (char *entry = NULL; (entry = argz_next(t->entries, t->bytes, entry));) note_unused(&unused, entry);
  for (char **entry = environ; *entry; entry++)
    if (!strncmp(*entry, prefix, strlen(prefix))) note_unused(&unused, *entry);
  if (unused.bytes > 0) {
    argz_stringify(unused.entries, unused.bytes, ' ');
    dropin_tell("these settings have no effect, since Kedge's agents place, copy and keep the checkpoints: %s", unused.entries);
  }
  free(unused.entries);
}
