/* A rank's part in the search for forgotten state, which follows a rehearsal that was not exact. It only lends its
 * memory to `kedge rehearsal audit`, which does the work (internal/run/rehearse/audit). */
#include "private.h"
#include <spawn.h>
#include <sys/wait.h>

static const char *auditor(const kedge_t *k) { return k->rehearsed ? kdg_env("KEDGE_AUDITOR") : NULL; }

/* A field's memory may be read only inside the call that names it. */
void kdg_audit_field(const kedge_t *k, struct item *field, const struct strided *memory) {
  if (auditor(k)) field->audited = kdg_sum_array(memory, NULL);
}

/* The auditor gets the rank's memory as its input, and a sum of each region as descriptor 3. */
static bool visit(kedge_t *k, char *moment, bool with_sums) {
  char rank[16], size[16], *argv[] = {(char *)auditor(k), "rehearsal", "audit", moment, rank, size, NULL};
  snprintf(rank, sizeof rank, "%d", k->rank);
  snprintf(size, sizeof size, "%d", k->size);
  int memory = open("/proc/self/mem", O_RDWR | O_CLOEXEC), sums = memfd_create("kedge-audit", MFD_CLOEXEC);
  if (with_sums) {
    FOR_ITEMS(r, kdg_regions(k)) {
      uint64_t sum = r->pass || !kdg_is_mapped(r->address, r->bytes) ? r->audited : kdg_sum(0, kdg_pointer(r->address), r->bytes);
      dprintf(sums, "%llx %s\n", (unsigned long long)sum, r->name);
    }
  }
  pid_t child = 0;
  posix_spawn_file_actions_t files;
  int failure = posix_spawn_file_actions_init(&files);
  if (!failure) {
    failure = posix_spawn_file_actions_adddup2(&files, memory, 0) || posix_spawn_file_actions_adddup2(&files, sums, 3) ||
              posix_spawn(&child, argv[0], &files, NULL, argv, environ);
    posix_spawn_file_actions_destroy(&files);
  }
  while (!failure && waitpid(child, &failure, 0) < 0 && errno == EINTR) {}
  kdg_close(&memory);
  kdg_close(&sums);
  return !failure;
}

void kdg_audit_call(kedge_t *k, int64_t step) {
  const char *audited = auditor(k) ? kdg_env("KEDGE_AUDIT_STEP") : NULL;
  if (!audited || step < atoll(audited)) return;
  bool next = step > atoll(audited);
  if (!visit(k, next ? "next" : "saved", next)) return;
  while (next) pause(); /* the rehearsal ends the job once it has heard from every rank */
}

/* The program's info may be static, and must not be put back to what a first run is told. */
void kdg_audit_restore(kedge_t *k, kedge_info_t *info) {
  if (!auditor(k)) return;
  if (info) *info = (kedge_info_t){0};
  visit(k, "restored", false);
  if (info) *info = kdg_saved(k)->info;
}
