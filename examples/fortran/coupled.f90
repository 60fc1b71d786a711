! An ocean and its sea ice, each on half of the ranks and its own communicator.
! Kedge is opened on the communicator that holds both, so they commit as one.
! Usage: coupled STEPS, on an even number of ranks
program coupled
  use, intrinsic :: iso_fortran_env, only: error_unit, int64, real64
  use kedge
  use mpi_f08
  implicit none

  integer, parameter :: nx = 96, ny = 64, nz = 8
  type :: floe_t
    real(real64) :: thickness = 0.5, age = 0
  end type

  real(real64), allocatable, target :: temperature(:, :, :)
  real(real64), target :: heat_lost = 0
  type(floe_t), allocatable, target :: floes(:, :)

  type(MPI_Comm) :: component
  type(kedge_t) :: k
  type(kedge_info_t) :: from
  integer :: rank, ranks, partner, step, steps, ierr, i
  integer(int64) :: digest
  logical :: is_ocean
  character(20) :: argument

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks)
  call get_command_argument(1, argument)
  read (argument, *, iostat=ierr) steps
  if (ierr /= 0 .or. mod(ranks, 2) /= 0) error stop 'usage: coupled STEPS, on an even number of ranks'
  is_ocean = rank < ranks/2
  partner = mod(rank + ranks/2, ranks)
  call MPI_Comm_split(MPI_COMM_WORLD, merge(0, 1, is_ocean), rank, component)

  call kedge_open_mpi(k, 'coupled', MPI_COMM_WORLD, ierr); call check()
  if (is_ocean) then
    temperature = reshape([(mod(i*(rank + 7), 41)/10d0 - 2, i=1, nx*ny*nz)], [nx, ny, nz])
    call kedge_protect(k, 'ocean/temperature', temperature, ierr); call check()
    call kedge_protect(k, 'ocean/heat_lost', heat_lost, ierr); call check()
  else
    allocate (floes(nx, ny))
    call kedge_protect(k, 'ice/floes', floes, ierr); call check()
  end if
  call kedge_restore(k, from, ierr); call check()
  step = int(from%step)

  if (rank == 0) print '(a, i0)', 'starting at step ', step
  do while (step < steps)
    step = step + 1
    if (is_ocean) then
      call step_ocean()
    else
      call step_ice()
    end if
    if (mod(step, 100) == 0 .and. step < steps) then
      call kedge_checkpoint(k, step, ierr); call check()
    end if
  end do
  call kedge_checkpoint(k, step, ierr, KEDGE_REQUIRED); call check()
  call kedge_wait(k, KEDGE_DURABLE, ierr)
  if (ierr /= KEDGE_OK) call fail()
  call kedge_close(k, ierr)

  if (is_ocean) then
    digest = hash([transfer(temperature, [digest]), transfer(heat_lost, digest)])
  else
    digest = hash(transfer(floes, [digest]))
  end if
  call MPI_Allreduce(MPI_IN_PLACE, digest, 1, MPI_INTEGER8, MPI_BXOR, MPI_COMM_WORLD)
  if (rank == 0) print '(a, i0, a, z16.16)', 'step ', step, ' digest ', digest
  call MPI_Finalize()

contains

  subroutine check()
    if (ierr < 0) call fail()
  end subroutine

  subroutine fail()
    write (error_unit, '(a)') kedge_error(k)
    call MPI_Abort(MPI_COMM_WORLD, 1)
  end subroutine

  ! Swaps a surface field with the other component's rank for the same patch.
  subroutine couple(field)
    real(real64), intent(inout) :: field(nx, ny)
    call MPI_Sendrecv_replace(field, nx*ny, MPI_REAL8, partner, 0, partner, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE)
  end subroutine

  real(real64) function component_max(field)
    real(real64), intent(in) :: field(:, :)
    call MPI_Allreduce(maxval(field), component_max, 1, MPI_REAL8, MPI_MAX, component)
  end function

  subroutine step_ocean()
    real(real64) :: surface(nx, ny), cooling(nx, ny)
    surface = temperature(:, :, 1)
    call couple(surface) ! now the ice's thickness
    cooling = 1d-3*(component_max(temperature(:, :, 1)) + 3*sin(step/50d0))/(1 + surface)
    heat_lost = heat_lost + sum(cooling)
    temperature(:, :, 1) = temperature(:, :, 1) - cooling
    temperature(:, :, :) = 0.9d0*temperature + 0.099d0*cshift(temperature, 1, 1) + 0.001d0*cshift(temperature, 1, 3)
  end subroutine

  subroutine step_ice()
    real(real64) :: surface(nx, ny), thickest
    surface = floes%thickness
    thickest = component_max(surface)
    call couple(surface) ! now the ocean's temperature
    floes%thickness = max(0.01d0, floes%thickness - 1d-3*surface/(1 + thickest))
    floes%age = floes%age + floes%thickness
  end subroutine

  integer(int64) function hash(words)
    integer(int64), intent(in) :: words(:)
    integer :: j
    hash = rank
    do j = 1, size(words)
      hash = ieor(hash, words(j))
      hash = ieor(hash, shiftl(hash, 13))
      hash = ieor(hash, shiftr(hash, 7))
    end do
  end function
end program
