/* The end of a snapshot, whole or void, and the userfaultfd that a void closes. */
#include "private.h"

#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#ifndef USERFAULTFD_IOC_NEW
#define USERFAULTFD_IOC_NEW _IO(0xAA, 0x00)
#endif
#ifndef UFFD_FEATURE_WP_UNPOPULATED
#define UFFD_FEATURE_WP_UNPOPULATED (1 << 13)
#endif

void kdg_drop_guard(kedge_t *k, const char *why) {
  kdg_close(&(int){atomic_exchange(&k->copier->uffd, -1)});
  snprintf(k->copier->no_cow, sizeof k->copier->no_cow, "%s", why);
  kdg_wake(k); /* the helper's poll keeps the descriptor alive */
}

/* Never the user-mode-only kind, with which read(2) into a region would fail. */
void kdg_open_guard(kedge_t *k) {
  int device = open("/dev/userfaultfd", O_RDWR | O_CLOEXEC), flags = O_CLOEXEC | O_NONBLOCK;
  k->copier->uffd = device >= 0 ? ioctl(device, USERFAULTFD_IOC_NEW, flags) : (int)syscall(SYS_userfaultfd, flags);
  kdg_close(&device);
  struct uffdio_api api = {.api = UFFD_API};
  api.features = UFFD_FEATURE_PAGEFAULT_FLAG_WP | UFFD_FEATURE_WP_UNPOPULATED | UFFD_FEATURE_EVENT_UNMAP | UFFD_FEATURE_EVENT_REMAP |
                 UFFD_FEATURE_EVENT_REMOVE;
  if (k->copier->uffd < 0) kdg_drop_guard(k, "this user may not open /dev/userfaultfd (ask the site to grant it, or in C and Go use KEDGE_DEFERRED)");
  else if (ioctl(k->copier->uffd, UFFDIO_API, &api)) kdg_drop_guard(k, "this kernel cannot write-protect untouched pages (Linux 6.4 can)");
}

void kdg_end_snapshot(kedge_t *k, enum phase phase) {
  struct snapshot *s = &k->copier->snapshot;
  s->view.table->stall_ns = k->copier->stall;
  if (phase == COMPLETE) {
    kdg_pass_gate(s->gate, &s->view);
  } else {
    s->view.table->phase = phase;
    kdg_free_table(&s->view);
  }
  kdg_send_notice(k);
  *s = (struct snapshot){0};
  k->copier->ended = true;
  k->copier->prepare_at = kdg_now();
  kdg_wake_soon(k);
}

void kdg_void(kedge_t *k, const char *why) {
  struct snapshot *s = &k->copier->snapshot;
  if (!kdg_is_open(k)) return;
  /* Closing is the one way to lift the protection from pages that have moved. */
  if (s->mode == COW) kdg_drop_guard(k, why);
  kdg_pair(s->view.table->why, sizeof s->view.table->why, "void", why);
  k->copier->voided = why;
  kdg_end_snapshot(k, VOID);
}

/* Voids a snapshot through no fault of the program's, and so leaves cow usable. */
void kdg_forgo(kedge_t *k, const char *why) {
  bool guarded = kdg_is_open(k) && k->copier->snapshot.mode == COW;
  kdg_void(k, why);
  if (guarded) k->copier->reopened = true, kdg_open_guard(k);
}
