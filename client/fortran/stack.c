/* gfortran copies a component such as cells%salt for each call of kedge_field, and with -Ofast or -fstack-arrays it does so on the
 * caller's stack. So during a loop, the main thread's stack may grow as far as the hard limit allows. No other thread's can.
 * With no handle, the limit stays raised. That is for a set-up, in which the model may have asked for the same. */
#include <stdbool.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

__attribute__((visibility("hidden"))) void kedge_fit_stack(const void *handle, bool looping) {
  static const void *lifter;
  static rlim_t before;
  struct rlimit limit;
  if (syscall(SYS_gettid) != getpid() || getrlimit(RLIMIT_STACK, &limit)) return;
  if (looping && limit.rlim_cur < limit.rlim_max) lifter = handle, before = limit.rlim_cur, limit.rlim_cur = limit.rlim_max;
  else if (!looping && lifter && lifter == handle) lifter = NULL, limit.rlim_cur = limit.rlim_cur == limit.rlim_max ? before : limit.rlim_cur;
  else return;
  setrlimit(RLIMIT_STACK, &limit);
}
