! Prints the median pause of the slowest rank, in seconds, and the mode. Usage: pause FIELDS BYTES_IN_ALL ROUNDS
! With -DPROTECT it uses the calls of release 0.4.0.
program pauses
  use kedge
  use mpi_f08
  implicit none
  type field_t
    character(8) :: name
    real(8), allocatable :: values(:, :, :)
  end type
  integer, parameter :: warm_up = 4
  type(field_t), allocatable, target :: fields(:)
  type(kedge_t) :: k
  type(kedge_status_t) :: status
  real(8), allocatable :: took(:)
  real(8) :: start
  integer :: i, round, rank, ierr

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call kedge_open_mpi(k, 'pause', MPI_COMM_WORLD, ierr); call must()
  allocate (fields(argument(1)), took(1 - warm_up:argument(3)))
  do i = 1, size(fields)
    write (fields(i)%name, '(a, i0)') 'f', i
    allocate (fields(i)%values(4, 2, argument(2)/size(fields)/64), source=1d0)
#ifdef PROTECT
    call kedge_protect(k, fields(i)%name, fields(i)%values, ierr); call must()
#endif
  end do
  do round = 1 - warm_up, ubound(took, 1)
    do i = 1, size(fields)
      fields(i)%values(:, :, :) = round
    end do
    start = MPI_Wtime()
    do while (MPI_Wtime() < start + 0.3); end do ! the model computes, and the next buffer is made ready
    call MPI_Barrier(MPI_COMM_WORLD)
    start = MPI_Wtime()
    call save(merge(KEDGE_REQUIRED, 0, round < -1))
    took(round) = MPI_Wtime() - start
    call must()
    call MPI_Allreduce(MPI_IN_PLACE, took(round), 1, MPI_REAL8, MPI_MAX, MPI_COMM_WORLD)
    call kedge_wait(k, KEDGE_DURABLE, ierr); call must()
  end do
  call kedge_status(k, status, ierr); call must()
  do i = 1, ubound(took, 1)/2
    took(maxloc(took(1:), 1)) = 0
  end do
  if (rank == 0) print '(f12.9, 1x, a)', maxval(took(1:)), status%mode
  call kedge_close(k, ierr)
  call MPI_Finalize()

contains

  subroutine save(flags)
    integer, intent(in) :: flags
#ifdef PROTECT
    call kedge_checkpoint(k, round + warm_up, ierr, flags)
#else
    do while (kedge_saving(k, round + warm_up, ierr, flags))
      do i = 1, size(fields)
        call kedge_field(k, fields(i)%name, fields(i)%values)
      end do
    end do
#endif
  end subroutine

  integer function argument(position)
    integer, intent(in) :: position
    character(20) :: text
    call get_command_argument(position, text)
    read (text, *) argument
  end function

  subroutine must()
    if (ierr /= KEDGE_OK) error stop kedge_error(k)
  end subroutine
end program
