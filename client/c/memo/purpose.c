/* What a memo was made for. A rank recalls one only if it would have written just the same. */
#include "memo.h"

#include <elf.h>
#include <inttypes.h>
#include <link.h>
#include <sys/auxv.h>

struct stamps kdg_read_stamps(void) {
  const char *text = kdg_env("KEDGE_MEMO");
  struct stamps s = {0};
  bool valid = text && sscanf(text, "%" SCNu64 ":%" SCNu64, &s.launch, &s.floor) == 2;
  return valid && s.floor && s.floor <= s.launch && s.launch <= INT64_MAX ? s : (struct stamps){0};
}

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

/* It goes by what is loaded, since a file may have been replaced since then, and a node's own copy of it has another time. */
static int add_object(struct dl_phdr_info *object, size_t size, void *total) {
  (void)size;
  uint64_t id = 0, contents = 0;
  const ElfW(Phdr) *end = object->dlpi_phdr + object->dlpi_phnum;
  if ((uintptr_t)object->dlpi_phdr - getauxval(AT_SYSINFO_EHDR) < kdg_page()) return 0; /* the kernel's own */
  for (const ElfW(Phdr) *s = object->dlpi_phdr; !id && s < end; s++)
    if (s->p_type == PT_NOTE) id = sum_build_id(kdg_pointer(object->dlpi_addr + s->p_vaddr), s);
  for (const ElfW(Phdr) *s = object->dlpi_phdr; !id && s < end; s++)
    if (s->p_type == PT_LOAD && (s->p_flags & (PF_R | PF_W)) == PF_R) contents = kdg_sum(contents, kdg_pointer(object->dlpi_addr + s->p_vaddr), s->p_filesz);
  *(uint64_t *)total += id + contents; /* in any order */
  return 0;
}

/* Returns false if they cannot be read. */
static bool sum_arguments(uint64_t *sum) {
  char piece[4096];
  ssize_t got = -1;
  int fd = open("/proc/self/cmdline", O_RDONLY | O_CLOEXEC);
  while (fd >= 0 && (got = read(fd, piece, sizeof piece)) > 0) *sum = kdg_sum(*sum + (uint64_t)got, piece, (uint64_t)got);
  kdg_close(&fd);
  return !got;
}

/* The maker of the set-up before is part of it, since this one's results may rest on that one's. */
char *kdg_purpose(const kedge_t *k, const char *key, const char *state) {
  const struct memos *m = k->memos;
  uint64_t program = 0, arguments = 0;
  char directory[PATH_MAX], *purpose;
  if (!sum_arguments(&arguments) || !getcwd(directory, sizeof directory)) return NULL;
  dl_iterate_phdr(add_object, &program);
  int bytes = asprintf(&purpose,
                       "launch %" PRIu64 "\njob %s\nrank %d of %d\norder %" PRIu32 " after %" PRIu64 "\nprogram %" PRIx64 "\narguments %" PRIx64
                       "\ndirectory %" PRIx64 "\nstate %s\nkey %s",
                       m->stamps.floor, k->job, k->rank, k->size, m->begun, m->maker, program, arguments, kdg_hash(0, directory), state, key);
  return bytes < 0 ? NULL : purpose;
}
