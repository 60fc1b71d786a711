! A model that saves a strided section. It uses mpif.h, since an MPI's modules suit only one compiler. Usage: drift STEPS
program drift
  use kedge
  implicit none
  include 'mpif.h'
  type(kedge_t) :: k
  type(kedge_info_t) :: from
  real(8) :: u(2, 1000) = 0, total
  integer :: rank, step, steps, i, ierr
  character(20) :: argument

  call get_command_argument(1, argument)
  read (argument, *) steps
  call MPI_Init(ierr)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, ierr)
  call kedge_open_mpi(k, 'drift', MPI_COMM_WORLD, ierr); call check()
  do while (kedge_loading(k, from, ierr)); call kedge_field(k, 'u', u(2, :)); end do
  call check()
  if (rank == 0) print '(a, i0)', 'starting at step ', from%step
  do step = int(from%step) + 1, steps
    u(2, :) = 0.99d0*cshift(u(2, :), 1) + [(i*(rank + 1) + step, i=1, 1000)]
  end do
  do while (kedge_saving(k, steps, ierr, KEDGE_REQUIRED)); call kedge_field(k, 'u', u(2, :)); end do
  call check()
  call kedge_wait(k, KEDGE_SAVED, ierr); call check()
  call kedge_close(k, ierr)
  call MPI_Allreduce(sum(sum(u, 1)*[(i + rank, i=1, 1000)]), total, 1, MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD, ierr)
  if (rank == 0) print '(a, i0, a, z16.16)', 'step ', steps, ' digest ', transfer(total, 0_8)
  call MPI_Finalize(ierr)

contains

  subroutine check()
    if (ierr < 0) error stop kedge_error(k)
  end subroutine
end program
