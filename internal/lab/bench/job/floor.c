/* The least that a checkpoint can cost. The pause is one copy. A thread on the rank's core sends that to the next node by
 * plain TCP, and each node drains by direct I/O. All wake on one beat. It checks, compresses and keeps nothing. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "job.h"

enum { SEND_BEAT_NS = 20000000, DRAIN_BEAT_NS = 1000000000, SHORT_SLICE_NS = 100000, SOCKET_BYTES = 2 << 20, PLANTED_NS = 1000000 };

static char *own, *partners;
static size_t share; /* of the node's state: cores send equally much, whatever their shards */
static int in, out;
static sem_t to_send;
static atomic_bool saved;

static void await_beat(int64_t period) {
  int64_t offset = (int64_t)number("CLOCK_OFFSET");
  sleep_until(((now_ns() + offset) / period + 1) * period - offset);
}

/* Without a short slice, a thread that wakes waits for the next tick. */
static void wake_promptly(void) {
  uint64_t sched_attr[6] = {sizeof sched_attr, 0, 0, SHORT_SLICE_NS};
  prctl(PR_SET_TIMERSLACK, 1);
  if (!number("LONG_SLICES")) syscall(SYS_sched_setattr, 0, sched_attr, 0);
}

static size_t moved(ssize_t result) {
  require(result >= 0 || errno == EAGAIN, "a connection broke");
  return result < 0 ? 0 : (size_t)result;
}

static void *move(void *unused) {
  for (wake_promptly(); sem_wait(&to_send) == 0; saved = true)
    for (size_t sent = 0, got = 0; sent < share || got < share;) {
      await_beat(SEND_BEAT_NS);
      got += moved(recv(in, partners + got, share - got, MSG_DONTWAIT));
      sent += moved(send(out, own + sent, share - sent, MSG_DONTWAIT | MSG_NOSIGNAL));
    }
  return unused;
}

/* BENCH_PLANTED adds a known 0.1% to each beat, to check the benchmark by. */
static void *drain(void *unused) {
  size_t bytes = (size_t)number("DRAIN_RATE") / 4096 * 4096;
  char *buffer = allocate(bytes);
  int file = open(setting("DIR"), O_TMPFILE | O_RDWR | O_DIRECT, 0600);
  aio_context_t context = 0;
  require(file >= 0, "the file system of --dir has no direct I/O");
  require(syscall(SYS_io_setup, 1, &context) == 0, "the machine has no room for asynchronous I/O; see fs.aio-max-nr");
  wake_promptly();
  for (int64_t at = 0;; at += (int64_t)bytes) {
    await_beat(DRAIN_BEAT_NS);
    struct io_event done;
    struct iocb write = {.aio_lio_opcode = IOCB_CMD_PWRITE, .aio_fildes = file, .aio_buf = (uintptr_t)buffer, .aio_nbytes = bytes, .aio_offset = at};
    if (at) require(syscall(SYS_io_getevents, context, 1, 1, &done, NULL) == 1 && done.res == (int64_t)bytes, "a direct write failed");
    require(fallocate(file, 0, at, (off_t)bytes) == 0 && syscall(SYS_io_submit, context, 1, (struct iocb *[]){&write}) == 1, "io_submit");
    for (int64_t until = now_ns() + PLANTED_NS * (int64_t)number("PLANTED"); now_ns() < until;) continue;
  }
  return unused;
}

static struct addrinfo *address(const char *host, int of_rank) {
  struct addrinfo *found;
  char port[16];
  snprintf(port, sizeof port, "%d", (int)number("PORT") + of_rank);
  require(!getaddrinfo(*host ? host : NULL, port, &(struct addrinfo){.ai_family = AF_INET, .ai_flags = AI_PASSIVE}, &found), host);
  return found;
}

void backend_open(void) {
  int next = (rank + node_ranks) % size, listener = socket(AF_INET, SOCK_STREAM, 0);
  struct addrinfo *here = address(setting("LISTEN"), rank), *there = address(item("ADDRESSES", next / node_ranks), next);
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
  require(!bind(listener, here->ai_addr, here->ai_addrlen) && !listen(listener, 1), "its port is taken; choose another --port");
  out = socket(AF_INET, SOCK_STREAM, 0);
  setsockopt(out, IPPROTO_TCP, TCP_CONGESTION, "reno", 4); /* which does not pace by timers */
  while (connect(out, there->ai_addr, there->ai_addrlen)) usleep(10000);
  in = accept(listener, NULL, NULL);
  setsockopt(in, SOL_SOCKET, SO_RCVLOWAT, &(int){SOCKET_BYTES}, sizeof(int)); /* which grows the buffer, with no privilege */
  share = (size_t)number("BYTES");
  own = allocate(share > arrays.bytes ? share : arrays.bytes), partners = allocate(share);
  sem_init(&to_send, 0, 0);
  pthread_create(&(pthread_t){0}, NULL, move, NULL);
}

bool backend_restore(void) { return false; }

void backend_checkpoint(void) {
  memcpy(own, arrays.ptr, arrays.bytes);
  saved = false, sem_post(&to_send);
  if (progress.checkpoints == 1 && rank % node_ranks == 0 && number("DRAIN_RATE") >= 4096) pthread_create(&(pthread_t){0}, NULL, drain, NULL);
}

void backend_before_write(int region) { (void)region; }
bool backend_saved(void) { return saved; }
