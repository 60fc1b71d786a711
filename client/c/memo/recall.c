/* Gets a rank's memo, verifies it, and agrees with the other ranks on whether to use it. */
#include "memo.h"

static int note_lack(kedge_t *k, const char *why) {
  snprintf(k->memos->note, sizeof k->memos->note, "the set-up was not recalled: %.900s", why);
  return KEDGE_NONE;
}

/* Names the first line in which two purposes differ. */
static const char *name_difference(const char *own, const char *found, char why[REASON_BYTES]) {
  const char *line = own;
  for (size_t i = 0; own[i] && own[i] == found[i] && strncmp(line, "key ", 4); i++)
    if (own[i] == '\n') line = own + i + 1;
  snprintf(why, REASON_BYTES, "it was made with another %.*s", (int)strcspn(line, " "), line);
  return why;
}

/* Lists the fields of a memo that has the right sum, and returns what is wrong, if anything. */
static const char *list_records(kedge_t *k, uint64_t bytes, const char *purpose, char why[REASON_BYTES]) {
  struct memos *m = k->memos;
  for (uint64_t at = 0; at < bytes;) {
    struct record r;
    memcpy(&r, m->recalled.base + at, sizeof r);
    const char *name = m->recalled.base + at + sizeof r, *text = name + r.name_bytes, *data = text + r.text_bytes;
    if (!at && strcmp(purpose, data)) return name_difference(purpose, data, why);
    struct file_mark now;
    if (at && !*name && !(kdg_mark_code(text, &now) && !memcmp(&now, data, sizeof now)))
      return snprintf(why, REASON_BYTES, "it was made with another %.200s", text), why;
    at = (uint64_t)(data - m->recalled.base) + r.bytes;
    if (!*name) continue;
    struct item *field = kdg_add(&m->list, name);
    if (!field || (*text && !(field->text = strdup(text)))) return strerror(errno);
    field->offset = at - r.bytes, field->bytes = r.bytes;
  }
  return NULL;
}

/* The agent has sealed the file, so its bytes stay as they are for as long as they are mapped. */
static const char *verify_memo(kedge_t *k, int fd, const char *purpose, struct memo_end *end, char why[REASON_BYTES]) {
  struct recalled *r = &k->memos->recalled;
  struct stat file;
  if (fstat(fd, &file)) return strerror(errno);
  if ((uint64_t)file.st_size < sizeof(struct record) + sizeof *end) return "it is damaged";
  void *base = mmap(NULL, (size_t)file.st_size, PROT_READ, MAP_PRIVATE | MAP_POPULATE, fd, 0);
  if (base == MAP_FAILED) return strerror(errno);
  *r = (struct recalled){base, (uint64_t)file.st_size};
  madvise(base, r->bytes, MADV_DONTFORK);
  uint64_t bytes = r->bytes - sizeof *end;
  memcpy(end, r->base + bytes, sizeof *end);
  struct lanes sum = kdg_begin_sum(0);
  kdg_add_to_sum(&sum, r->base, bytes);
  return (kdg_end_sum(&sum) ^ end->maker) == end->sum ? list_records(k, bytes, purpose, why) : "it is damaged";
}

void kdg_end_recall(kedge_t *k) {
  struct memos *m = k->memos;
  if (m->recalled.base) munmap((void *)m->recalled.base, m->recalled.bytes);
  m->recalled = (struct recalled){0};
  kdg_free_items(&m->list);
}

/* A rank that has voted for its memo may not compute unless it is told to, since the others may have been told to recall. */
static int vote_on_memo(kedge_t *k, int fd, const char *purpose) {
  char why[REASON_BYTES];
  struct memo_end end = {0};
  const char *flaw = purpose ? verify_memo(k, fd, purpose, &end, why) : "nothing shows what it would be for";
  if (flaw) note_lack(k, flaw);
  struct message m = {.kind = MEMO, .arg = {MEMO_VOTE, !flaw}};
  int code = kdg_ask(k, &m, NULL, kdg_after(k->required_timeout));
  if (code == KEDGE_ETIMEOUT) return kdg_fail(k, code, "rank %d has waited in vain for the others to begin its set-up; have every rank make the same calls", k->rank);
  if (code || flaw) return code ? code : KEDGE_NONE;
  if (!m.arg[0]) return note_lack(k, "another rank could not recall its part");
  k->memos->maker = end.maker;
  return KEDGE_OK;
}

int kdg_recall(kedge_t *k, const char *purpose) {
  const struct memos *memos = k->memos;
  /* Every rank comes to the same answer here. */
  bool computing = memos->computed || memos->stamps.launch == memos->stamps.floor;
  struct message m = {.kind = MEMO, .arg = {computing ? MEMO_COMPUTE : MEMO_RECALL, memos->stamps.launch, memos->stamps.floor, memos->begun}};
  int fd = -1, code = kdg_connect(k, SOCKET_PATIENCE, NEVER);
  if (!code) code = kdg_ask(k, &m, &fd, NEVER);
  if (computing) code = KEDGE_NONE;
  else if (code == KEDGE_ELOST) code = note_lack(k, k->error);
  else if (!code) code = vote_on_memo(k, fd, purpose);
  kdg_close(&fd);
  if (code) kdg_end_recall(k);
  return code;
}

/* It waits a moment for the leader, since the job's script may go on to another input as soon as this program has ended. */
void kdg_forget_memos(kedge_t *k) {
  if (!k->memos || !k->memos->stamps.launch || k->broken) return;
  int64_t deadline = kdg_after(2 * SECOND);
  if (!kdg_connect(k, 0, deadline)) kdg_ask(k, &(struct message){.kind = MEMO, .arg = {MEMO_FORGET, k->memos->stamps.launch}}, NULL, deadline);
}
