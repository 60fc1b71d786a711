#!/bin/bash
# After its load, a Fortran model opens a file of --output, and writes a zero at each step, as a rain gauge does in a dry spell.
# The job saves at step 1, and is extended to step 4 and then to step 12. There is no fault. Release 0.6.0 gets each kind of unit right.
# Wrong: rows are dropped or doubled, with status 0. Right (promise 15): twelve rows in each.
# Needs: gfortran
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.f90 <<'END_OF_MODEL'
program gauge
  use kedge
  implicit none
  type(kedge_t) :: k
  type(kedge_info_t) :: from
  integer :: ierr, step
  character(20) :: position, form, access, habit

  call get_command_argument(1, position); call get_command_argument(2, form)
  call get_command_argument(3, access); call get_command_argument(4, habit)
  call kedge_open(k, ierr)
  do while (kedge_loading(k, from, ierr)); end do
  if (ierr < 0) error stop kedge_error(k)
  open (10, file='rain', position=position, form=form, access=access)
  do step = int(from%step) + 1, merge(1, merge(4, 12, from%step == 1), from%step == 0)
    if (form == 'formatted') write (10, '(f3.1)') 0.0
    if (form /= 'formatted') write (10) 0.0
    if (habit /= 'buffers') flush (10)
    if (habit == 'dawdles') call execute_command_line('sleep 0.05')
  end do
  do while (kedge_saving(k, step - 1, ierr, KEDGE_REQUIRED)); end do
  if (ierr < 0) error stop kedge_error(k)
  call kedge_close(k, ierr)
end program
END_OF_MODEL
build "$T/model.f90"
# kind POSITION FORM ACCESS HABIT: each row has four bytes.
kind() {
  local dir=$T/$1-$2-$3-$4
  mkdir "$dir" && cd "$dir" && new_store store
  for _ in 1 4 12; do
    KEDGE_SOCKET=$dir/socket run --store store --agent "--dir $dir/disk" --ranks 1 --output rain -- ../model "$@" >log 2>&1 || { echo "$*: $(tail -n 1 log)"; return; }
  done
  [ "$(wc -c <rain)" = 48 ] || echo "$*: status 0, and $(($(wc -c <rain) / 4)) rows"
}
{
  kind append unformatted stream dawdles &
  kind asis unformatted stream buffers &
  kind asis unformatted stream dawdles &
  kind asis formatted stream buffers &
  kind asis formatted sequential flushes &
  wait
} >"$T/faults"
[ ! -s "$T/faults" ] || wrong "$(cat "$T/faults")"
right "each step has its row"
