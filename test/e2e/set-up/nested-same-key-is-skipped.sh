#!/bin/bash
# A coupler starts a component once, from inside its own set-up, and the component has a set-up too. Both have one key. In C they share a variable for their result too.
# Wrong: the inner call passes for the outer loop's end, so the component's body is skipped, and no call gives an error.
# Right (set-up.md, "the outer one fails"): an error, or the component's result. With CONTROL=1 the keys differ.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >"$T/model.c" <<'C'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
static kedge_t *k;
static long map, mesh;
static void field(const char *name, long *value) { kedge_fields(k, &(kedge_field_t){name, value, "i8", .order = KEDGE_ORDER_C}, 1); }
int main(void) {
  int result = 0, started = 0;
  if (kedge_open(&k, NULL)) return 1;
  while (kedge_setting_up(k, NULL, 0, &result)) {
    field("map", &map);
    if (started++) continue;
    while (kedge_setting_up(k, getenv("CONTROL") && *getenv("CONTROL") ? "ice" : NULL, 0, &result)) mesh = 7, field("mesh", &mesh);
  }
  printf("mesh %ld, %s\n", mesh, result ? kedge_error(k) : "and no error"), fflush(stdout);
  _Exit(42);
}
C
cat >"$T/coupler.f90" <<'F'
program coupler
  use kedge
  implicit none
  type(kedge_t) :: k
  integer :: ierr, map = 0, mesh = 0
  logical :: started = .false.
  call kedge_open(k, ierr)
  do while (kedge_setting_up(k, 'grid', ierr))
    call kedge_field(k, 'map', map)
    if (.not. started) call component()
    started = .true.
  end do
  if (ierr == KEDGE_OK) print '(a, i0, a)', 'mesh ', mesh, ', and no error'
  if (ierr /= KEDGE_OK) print '(a, i0, 2a)', 'mesh ', mesh, ', ', kedge_error(k)
  stop 42
contains
  subroutine component()
    integer :: own, length
    call get_environment_variable('CONTROL', length=length)
    do while (kedge_setting_up(k, merge('ice ', 'grid', length > 0), own))
      mesh = 7
    end do
  end subroutine
end program
F
build "$T/model.c"; build "$T/coupler.f90" coupler
for program in model coupler; do
  new_store "$T/$program.store"
  run --store "$T/$program.store" --ranks 1 --no-retry 42 -- ../$program >log 2>&1
  grep '^mesh' log || no_setup "$(cat log)"
  ! grep -q '^mesh 0, and no error' log || wrong "$program: the inner set-up was skipped with no error"
done
right "the outer set-up fails"
