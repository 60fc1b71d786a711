#!/bin/bash
# A Fortran model has a title in ISO 10646 and a mask of logical(16), which gfortran offers.
# Wrong: kedge_field has no form for either, so the model does not compile.
# Right (fortran.md: a field has any intrinsic type): both come back, and the reader gives the title as text. With CONTROL=1 both have the default kind.
. "$(dirname "$0")/../../lib/lib.sh" local
letters=4 mask=16; control && letters=1 mask=4
cat >kinds.f90 <<END
program kinds
  use kedge
  implicit none
  type(kedge_t) :: k
  type(kedge_info_t) :: from
  character(len=5, kind=$letters) :: title = ${letters}_''
  logical($mask) :: wet(3) = .false.
  integer :: ierr

  call kedge_open(k, ierr)
  do while (kedge_loading(k, from, ierr)); call state(); end do
  if (ierr < 0) error stop kedge_error(k)
  print '(a,3l2)', title, wet
  title = ${letters}_'fjord'; wet(2:3) = .true.
  do while (kedge_saving(k, from%step + 1, ierr, KEDGE_REQUIRED)); call state(); end do
  if (ierr == KEDGE_OK) call kedge_wait(k, KEDGE_DURABLE, ierr)
  if (ierr /= KEDGE_OK) error stop kedge_error(k)
  call kedge_close(k, ierr)
contains
  subroutine state()
    call kedge_field(k, 'title', title)
    call kedge_field(k, 'wet', wet)
  end subroutine
end program
END
(build ./kinds.f90) || wrong "the model does not compile"
cluster up --nodes 2 --racks 2
on ./model >log 2>&1 && on ./model >>log 2>&1 && grep -qx 'fjord F T T' log || wrong "$(cat log)"
title=$(python3 -c "import kedge, sys; print(kedge.open(sys.argv[1]).rank(0)['title'][()])" "$T/k/store" 2>&1)
[[ $title == *fjord* ]] || wrong "the reader gave $title"
right "both came back"
