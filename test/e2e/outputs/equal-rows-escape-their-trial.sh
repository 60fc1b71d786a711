#!/bin/bash
# A model writes a zero at each step to a file of --output, which it opens after its load with no append. It saves at step 1, and is extended to 12.
# In turn: its script looks at the file first; it is in Python, and closes the file before it saves; it takes no checkpoint after its rows.
# Wrong: a row is dropped, with status 0. Right (promise 15): twelve rows, as with release 0.6.0. CONTROL=1 has the models append.
# Needs: gfortran
. "$(dirname "$0")/../../lib/lib.sh" run
position=asis flags=0; ! control || position=append flags=os.O_APPEND
cat >../model.f90 <<END_OF_MODEL
program gauge
  use kedge
  type(kedge_t) :: k
  type(kedge_info_t) :: from
  integer :: ierr, step

  call kedge_open(k, ierr)
  do while (kedge_loading(k, from, ierr)); end do
  if (ierr < 0) error stop kedge_error(k)
  open (10, file='rain', position='$position', access='stream')
  do step = int(from%step) + 1, merge(1, 12, from%step == 0)
    write (10) 0.0
  end do
  if (from%step == 0 .or. command_argument_count() == 0) then
    do while (kedge_saving(k, step - 1, ierr, KEDGE_REQUIRED)); end do
  end if
  if (ierr == 0) call kedge_close(k, ierr)
  if (ierr < 0) error stop 1
end program
END_OF_MODEL
build "$T/model.f90"
cat >../model.py <<PY
import kedge, os
with kedge.Client("job") as k:
    with k.load() as saved:
        rows = 11 if saved else 1
    with open(os.open("rain", os.O_WRONLY | os.O_CREAT | $flags, 0o644), "w") as rain:
        rain.write("0.0\n" * rows)
    k.save(rows, {}, required=True)
PY
# episode NAME COMMAND...: each row has four bytes.
episode() {
  mkdir "$T/$1" && cd "$T/$1" && new_store store
  for _ in 1 12; do
    KEDGE_SOCKET=$PWD/socket run --store store --agent "--dir $PWD/disk" --ranks 1 --output rain -- "${@:2}" >log 2>&1 || { echo "$1: $(tail -n 1 log)"; return; }
  done
  [ "$(wc -c <rain)" = 48 ] || echo "$1: status 0, and $(($(wc -c <rain) / 4)) rows"
}
{
  episode looked-at sh -c 'tail -n 1 rain >/dev/null 2>&1; exec ../model' &
  episode closed python3 ../model.py &
  episode unsaved ../model unsaved &
  wait
} >"$T/faults"
[ ! -s "$T/faults" ] || wrong "$(cat "$T/faults")"
right "each step has its row"
