#!/bin/bash
# A Fortran model appends formatted rows to an output. Between two checkpoints its disk fills, and then has room again.
# Wrong: the next checkpoint is saved, and marks an output with missing or garbled rows. No restart mends it.
# Right (promise 15): the output ends with each row once, if need be after a failed call and a restart. With CONTROL=1 the disk never fills.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts local
cat >model.f90 <<'F'
program model
  use kedge
  use mpi
  implicit none
  type(kedge_t) :: k
  type(kedge_info_t) :: from
  character(:), allocatable :: path
  integer :: ierr, gauges, step, i, row = 0
  call mpi_init(ierr)
  call kedge_open_mpi(k, 'ocean', MPI_COMM_WORLD, ierr)
  if (ierr < 0) error stop kedge_error(k)
  call kedge_output_path(k, 'out/gauges.txt', path, ierr)
  do while (kedge_loading(k, from, ierr)); call kedge_field(k, 'row', row); end do
  if (ierr < 0) error stop kedge_error(k)
  open (newunit=gauges, file=path, position='append')
  do step = int(from%step) + 1, 3
    do i = 1, 4000
      if (step == 2 .and. i == 1000) call execute_command_line('sh fill')
      if (step == 2 .and. i == 3000) call execute_command_line('rm -f out/filler')
      row = row + 1
      write (gauges, '(i0)') row
    end do
    do while (kedge_saving(k, step, ierr, KEDGE_REQUIRED)); call kedge_field(k, 'row', row); end do
    if (ierr == 0) call kedge_wait(k, KEDGE_SAVED, ierr)
    if (ierr /= 0) error stop kedge_error(k)
  end do
  close (gauges)
  call kedge_close(k, ierr)
  call mpi_finalize(ierr)
end program
F
build "$T/model.f90"
mkdir out && mount -t tmpfs -o size=2m none out || no_setup "no small disk"
at_exit "umount -l $T/out"
cluster up --nodes 2 --racks 2
control && echo 'touch filled' >fill || echo 'cat /dev/zero >out/filler 2>/dev/null; touch filled' >fill
ranks 1 ./model >first.log 2>&1
first=$?
[ -e filled ] || no_setup "the first run: $(cat first.log)"
echo "saved: $(steps saved) $(steps durable); $(head -n 1 first.log)"
rm -f out/filler; : >fill
ranks 1 ./model >second.log 2>&1 || wrong "the job cannot resume: $(head -n 3 second.log)"
seq 12000 | cmp -s - out/gauges.txt && right "the output has each row once; the first run gave $first"
wrong "the runs gave $first and 0, and the output has $(wc -c <out/gauges.txt) bytes for $(seq 12000 | wc -c): $(seq 12000 | diff -a - out/gauges.txt | grep -ac '^[<>]') rows differ"
