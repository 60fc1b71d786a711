/* The code that a set-up comes of. What is loaded when the first one begins is summed. A relaunch that recalls never loads
 * what came later, so a memo lists those files, and they must not have changed. What a set-up has closed again cannot be listed. */
#include "memo.h"

#include <elf.h>
#include <link.h>
#include <sys/auxv.h>

/* Returns 0 if the segment has no build ID. */
static uint64_t sum_build_id(const char *at, const ElfW(Phdr) *segment) {
  uint64_t unit = segment->p_align == 8 ? 8 : 4;
  for (const char *end = at + segment->p_filesz; at + sizeof(ElfW(Nhdr)) <= end;) {
    ElfW(Nhdr) note;
    memcpy(&note, at, sizeof note);
    const char *id = at + kdg_up(sizeof note + note.n_namesz, unit);
    if (id + note.n_descsz > end) break;
    if (note.n_type == NT_GNU_BUILD_ID && note.n_namesz == 4 && !memcmp(at + sizeof note, "GNU", 4)) return kdg_sum(0, id, note.n_descsz) | 1;
    at = id + kdg_up(note.n_descsz, unit);
  }
  return 0;
}

/* The first values of variables are only in the file. */
static bool sum_from_file(const char *path, const ElfW(Phdr) *segment, uint64_t *sum) {
  char piece[16384];
  uint64_t left = segment->p_filesz;
  int fd = open(*path ? path : "/proc/self/exe", O_RDONLY | O_CLOEXEC);
  for (size_t bytes; fd >= 0 && left; left -= bytes) {
    bytes = kdg_min(left, sizeof piece);
    if (pread(fd, piece, bytes, (off_t)(segment->p_offset + segment->p_filesz - left)) != (ssize_t)bytes) break;
    *sum = kdg_sum(*sum, piece, bytes);
  }
  kdg_close(&fd);
  return !left;
}

static bool is_the_kernels(const struct dl_phdr_info *object) { return (uintptr_t)object->dlpi_phdr - getauxval(AT_SYSINFO_EHDR) < kdg_page(); }

/* It goes by contents, since a node's own copy of a file has another time. */
static int add_object(struct dl_phdr_info *object, size_t size, void *memos) {
  (void)size;
  struct code *code = &((struct memos *)memos)->code;
  uint64_t id = 0, contents = 0;
  const ElfW(Phdr) *end = object->dlpi_phdr + object->dlpi_phnum;
  if (!kdg_add(&code->summed, object->dlpi_name)) return 1;
  if (is_the_kernels(object)) return 0;
  for (const ElfW(Phdr) *s = object->dlpi_phdr; !id && s < end; s++)
    if (s->p_type == PT_NOTE) id = sum_build_id(kdg_pointer(object->dlpi_addr + s->p_vaddr), s);
  for (const ElfW(Phdr) *s = object->dlpi_phdr; !id && s < end; s++) {
    if (s->p_type != PT_LOAD) continue;
    if ((s->p_flags & (PF_R | PF_W)) == PF_R) contents = kdg_sum(contents, kdg_pointer(object->dlpi_addr + s->p_vaddr), s->p_filesz);
    else if (!sum_from_file(object->dlpi_name, s, &contents)) return 1;
  }
  code->sum += id + contents; /* in any order */
  return 0;
}

void kdg_sum_code(kedge_t *k) {
  clock_gettime(CLOCK_REALTIME, &k->memos->code.since);
  k->memos->code.known = !dl_iterate_phdr(add_object, k->memos);
}

bool kdg_mark_code(const char *path, struct file_mark *mark) {
  struct stat file;
  if (stat(path, &file)) return false;
  *mark = (struct file_mark){file.st_size, file.st_mtim.tv_sec * SECOND + file.st_mtim.tv_nsec};
  return true;
}

/* A file that is moved into place keeps the time of its contents. */
static bool is_older(const char *path, const struct timespec *than) {
  struct stat file;
  return !stat(path, &file) && file.st_ctim.tv_sec * SECOND + file.st_ctim.tv_nsec < than->tv_sec * SECOND + than->tv_nsec;
}

void kedge_set_up_unsummed(kedge_t *k, const char *why) {
  if (k && k->memos && k->memos->draft.buffer) kdg_give_draft_up(k, why);
}

void kedge_set_up_loaded(kedge_t *k, const char *path) {
  if (!k || !k->memos || !k->memos->draft.buffer) return;
  struct file_mark mark;
  /* What was loaded may be an earlier version than the one that is there now. */
  if (kdg_mark_code(path, &mark) && is_older(path, &k->memos->code.since)) {
    kdg_draft_field(k, "", path, &(struct strided){.first = (char *)&mark, .bytes = sizeof mark, .run = sizeof mark});
    return;
  }
  char why[KEDGE_ERROR_BYTES];
  snprintf(why, sizeof why, "it has loaded %.700s, which has changed since the run's first set-up began", path);
  kdg_give_draft_up(k, why);
}

static int list_object(struct dl_phdr_info *object, size_t size, void *handle) {
  (void)size;
  kedge_t *k = handle;
  if (!kdg_find(&k->memos->code.summed, object->dlpi_name)) kedge_set_up_loaded(k, object->dlpi_name);
  return 0;
}

static int read_unloads(struct dl_phdr_info *object, size_t size, void *count) {
  (void)size;
  *(uint64_t *)count = object->dlpi_subs;
  return 1;
}

uint64_t kdg_count_unloads(void) {
  uint64_t count = 0;
  dl_iterate_phdr(read_unloads, &count);
  return count;
}

void kdg_list_later_code(kedge_t *k) {
  if (kdg_count_unloads() == k->memos->draft.unloads) dl_iterate_phdr(list_object, k);
  else kdg_give_draft_up(k, "it has closed a library, so a change of that could not be noticed; leave it open, or use it before the loop");
}
