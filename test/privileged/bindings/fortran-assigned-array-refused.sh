#!/bin/bash
# A Fortran model makes its driver's local arrays by assignment, as in `wet = pack(depth, depth > 0)`, and names them as fields. There is no fault.
# Wrong: every save is refused, since such an array "looks like a pointer to a component". Release 0.5.0 saves them.
# Right (fortran.md: a field is a variable of any intrinsic type, rank and stride): the job saves. CONTROL=1 allocates them with source= instead.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.f90 <<'F'
! Like any routine, this leaves its numbers on the stack.
subroutine sound(depth)
  real(8) :: depth(12)
  real(8), volatile :: work(2000)
  work = 4000
  depth = work(1:12)
end

subroutine simulate(depth)
  use kedge
  type(kedge_t) :: k
  real(8) :: depth(12)
  real(8), allocatable :: wet(:), grid(:, :)
  wet = pack(depth, depth > 0)
  grid = reshape(depth, [3, 4])
  call kedge_open(k, ierr)
  if (ierr < 0) error stop 3
  do while (kedge_saving(k, 1, ierr, KEDGE_REQUIRED))
    call kedge_field(k, 'wet', wet)
    call kedge_field(k, 'grid', grid)
  end do
  if (ierr < 0) error stop 'refused: ' // kedge_error(k)
  call kedge_close(k, ierr)
end

real(8) :: depth(12)
call sound(depth)
call simulate(depth)
end
F
control && sed -Ei 's/^  (wet|grid) = (.*)/    allocate (\1, source=\2)/' ../model.f90
build ../model.f90 model -fno-inline
run --ranks 1 --max-failures 1 -- ../model 2>../log; status=$?
grep -q 'refused: ' ../log && wrong "status $status; $(grep -m1 -o 'refused: .*' ../log)"
[ $status = 0 ] || no_setup "the job gave $status: $(cat ../log)"
right "the job has saved"
