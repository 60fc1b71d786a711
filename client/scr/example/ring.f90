! Heat on a ring, with a restart file every 10 steps through SCR's interface.
!
!   mpifort ring.f90 -lscrf -o ring && kedge init store && kedge run --store store -- mpirun ./ring 1000
module scr_constants
  implicit none
  include 'scrf.h'
end module

program ring
  use mpi_f08
  use scr_constants
  implicit none
  integer, parameter :: cells = 65536
  real(8) :: heat(cells), upwind
  character(SCR_MAX_FILENAME) :: name, path
  integer :: rank, ranks, step, steps, i, found, unit, status, error
  integer(8) :: hash

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks)
  call get_command_argument(1, name)
  read (name, *, iostat=status) steps
  if (status /= 0) steps = 100
  step = 0
  heat = [(mod((rank + 1)*i, 1009), i=1, cells)]

  call SCR_Config('SCR_CACHE_BYPASS=0', name, error)
  call SCR_Init(error)
  if (error == SCR_SUCCESS) call SCR_Have_restart(found, name, error)
  if (error == SCR_SUCCESS .and. found == 1) then
    call SCR_Start_restart(name, error)
    call open_state('read')
    if (status == 0) read (unit, iostat=status) step, heat
    if (status == 0) close (unit)
    call SCR_Complete_restart(merge(1, 0, status == 0), error)
  end if
  if (error /= SCR_SUCCESS) call MPI_Abort(MPI_COMM_WORLD, 1)
  if (rank == 0) print '(a, i0)', 'start ', step

  do while (step < steps)
    upwind = heat(cells)
    call MPI_Sendrecv_replace(upwind, 1, MPI_REAL8, mod(rank + 1, ranks), 0, mod(rank + ranks - 1, ranks), 0, &
                              MPI_COMM_WORLD, MPI_STATUS_IGNORE)
    do i = 1, cells
      heat(i) = heat(i) + 0.01d0*(upwind - heat(i))
      upwind = heat(i)
    end do
    step = step + 1
    if (mod(step, 10) /= 0) cycle
    write (name, '(a, i0)') 'step', step
    call SCR_Start_output(name, SCR_FLAG_CHECKPOINT, error)
    call open_state('write')
    if (status == 0) write (unit, iostat=status) step, heat
    if (status == 0) close (unit, iostat=status)
    call SCR_Complete_output(merge(1, 0, status == 0), error)
  end do

  hash = iparity(transfer(heat, [0_8]))
  call MPI_Allreduce(MPI_IN_PLACE, hash, 1, MPI_INTEGER8, MPI_BXOR, MPI_COMM_WORLD)
  if (rank == 0) print '(a, z16.16)', 'hash ', hash
  call SCR_Finalize(error)
  if (error /= SCR_SUCCESS) call MPI_Abort(MPI_COMM_WORLD, 1)
  call MPI_Finalize()

contains

  subroutine open_state(action)
    character(*), intent(in) :: action
    character(SCR_MAX_FILENAME) :: file
    write (file, '(2a, i0)') trim(name), '/rank', rank
    call SCR_Route_file(file, path, status)
    if (status == 0) open (newunit=unit, file=path, access='stream', action=action, iostat=status)
  end subroutine
end program
