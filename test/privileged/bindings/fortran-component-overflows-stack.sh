#!/bin/bash
# A Fortran model saves cells%salt, as the manual's example does, for 2 million cells. It is built with -Ofast, and has the usual stack of 8 MiB.
# Wrong: kedge_field's interface makes gfortran copy the component, and -Ofast puts that copy on the stack. The first save dies of SIGSEGV.
# Right (promise 10): the save succeeds or returns an error, or the call does not compile. With CONTROL=1 the model is built with -O3.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >cells.f90 <<'END'
program salty
  use kedge
  implicit none
  type cell_t
    real(8) :: heat, salt
  end type
  type(cell_t), allocatable :: cells(:)
  type(kedge_t) :: k
  integer :: ierr

  allocate (cells(2000000), source=cell_t(1, 35))
  cells%salt = cells%salt + cells%heat
  print *, 'salt', sum(cells%salt); flush (6)
  call kedge_open(k, ierr)
  if (ierr < 0) stop 2
  do while (kedge_saving(k, 1, ierr, KEDGE_REQUIRED)); call kedge_field(k, 'salt', cells%salt); end do
  print *, 'returned', ierr
  call kedge_close(k, ierr)
end program
END
build ./cells.f90 model -O3
control || (build ./cells.f90 model -Ofast) >log 2>&1 || right "the call does not compile with -Ofast"
cluster up --nodes 2 --racks 2
on bash -c 'ulimit -S -s 8192; ./model; echo "status $?"' >log 2>&1
grep -q returned log && right "the save returned"
grep -q salt log && grep -q 'status 139' log || no_setup "$(cat log)"
wrong "the model died of SIGSEGV in its save"
