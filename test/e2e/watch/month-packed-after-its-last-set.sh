#!/bin/bash
# A watched Fortran model writes a set at each month's end. When the next step finds that the month has changed, it closes the old file,
# packs it with `gzip -f`, and opens the new one. Step 4 ends the first month, and is saved. The model is killed at step 6.
# Wrong: the restore does not bring the month back. The resumed model opens it anew, and packs the empty file over the whole month, with status 0.
# Right (promise 14): the month has each step once. CONTROL=1 leaves the kill out.
# Needs: gfortran
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.f90 <<'M'
program months
  character(16) :: text
  integer :: done, step, month

  call get_environment_variable('KEDGE_RESTORED_STEP', text)
  read (text, *) done
  month = max(done - 1, 0) / 4
  open (10, file=named('hist.', month)//'.txt', position='append')
  do step = done + 1, 8
    if ((step - 1) / 4 /= month) then
      close (10)
      call execute_command_line('gzip -f '//named('hist.', month)//'.txt')
      month = month + 1
      open (10, file=named('hist.', month)//'.txt', position='append')
    end if
    write (10, '(i0, " row")') step
    flush (10)
    if (mod(step, 4) == 0) call execute_command_line('echo state >'//named('restart.', step)//'; touch '//named('done.', step))
    call execute_command_line(named('sh ../after-step ', step)//' $PPID')
  end do
contains
  function named(stem, number)
    character(*) :: stem
    character(len(stem) + 1) :: named
    write (named, '(a, i1)') stem, number
  end function
end program
M
cat >../after-step <<'SH'
case $KEDGE_LAUNCH:$1 in
  1:2) until find /proc/[0-9]*/fd -lname "$PWD/hist.0.txt" 2>/dev/null | grep -qv "^/proc/$2/"; do sleep 0.05; done ;; # a month is longer than a listing
  1:6) until "$K" list --store "$T/store" | grep -Eq '^ *[0-9]+ +4 '; do sleep 0.2; done; [ -n "$CONTROL" ] || kill -KILL $2 ;;
esac
SH
gfortran -o ../model ../model.f90 || no_setup "gfortran"
run --ranks 1 --start-from none --watch 'restart.{step}' --done 'done.{step}' --check 'test -s "$1"' --output 'hist.*.txt={step} ' --output-series 'hist.*.txt' -- ../model >"$T/log" 2>&1; status=$?
cat "$T/log"
rows=$(zcat hist.0.txt.gz | cut -d' ' -f1 | xargs)
[ "$rows" = "1 2 3 4" ] && right "status $status, and the month has each step once"
wrong "status $status, the month has the steps '$rows', and $(grep -rlx '1 row' . | wc -l) files have the row of step 1"
