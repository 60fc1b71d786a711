! An ocean and its sea ice, each on half of the ranks and its own communicator.
! Kedge is opened on the communicator that holds both, so they commit as one.
! Each array says where it lies in the global grid, so the model resumes on any number of ranks.
! Usage: coupled STEPS, on an even number of ranks
program coupled
  use, intrinsic :: iso_fortran_env, only: error_unit, int64, real64
  use kedge
  use mpi_f08
  implicit none

  integer, parameter :: grid(2) = [191, 130], nz = 8
  type :: floe_t
    real(real64) :: thickness = 0.5, age = 0
  end type

  real(real64), allocatable :: temperature(:, :, :) ! with a halo of one cell in x and y
  real(real64) :: heat_lost = 0
  type(floe_t), allocatable :: floes(:, :)

  type(MPI_Comm) :: component
  type(kedge_t) :: k
  type(kedge_info_t) :: from
  integer :: rank, ranks, partner, step, steps, ierr, i, j, z
  integer :: offset(2), nx, ny ! this rank's patch, which its partner in the other component shares
  integer(int64) :: digest = 0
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
  call divide_grid()

  call kedge_open_mpi(k, 'coupled', MPI_COMM_WORLD, ierr); call check()
  if (is_ocean) then
    allocate (temperature(0:nx + 1, 0:ny + 1, nz), source=0d0)
    do concurrent(i=1:nx, j=1:ny, z=1:nz)
      temperature(i, j, z) = mod(7*(offset(1) + i) + 3*(offset(2) + j) + z, 41)/10d0 - 2
    end do
    call exchange_halos()
  else
    allocate (floes(nx, ny))
  end if
  do while (kedge_loading(k, from, ierr)); call state(); end do
  call check()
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
      do while (kedge_saving(k, step, ierr)); call state(); end do
      call check()
    end if
  end do
  do while (kedge_saving(k, step, ierr, KEDGE_REQUIRED)); call state(); end do
  call check()
  call kedge_wait(k, KEDGE_SAVED, ierr)
  if (ierr /= KEDGE_OK) call fail()
  call kedge_close(k, ierr)

  do j = 1, ny
    do i = 1, nx
      if (is_ocean) then
        digest = ieor(digest, hash(i, j, [temperature(i, j, :), heat_lost]))
      else
        digest = ieor(digest, hash(i, j, [floes(i, j)%thickness, floes(i, j)%age]))
      end if
    end do
  end do
  call MPI_Allreduce(MPI_IN_PLACE, digest, 1, MPI_INTEGER8, MPI_BXOR, MPI_COMM_WORLD)
  if (rank == 0) print '(a, i0, a, z16.16)', 'step ', step, ' digest ', digest
  call MPI_Finalize()

contains

  ! Names all that a later step reads. The same routine saves it and loads it.
  subroutine state()
    if (is_ocean) then
      call kedge_field(k, 'ocean/temperature', temperature, [grid, nz], [offset, 0], halo=[1, 1, 0])
      call kedge_field(k, 'ocean/heat_lost', heat_lost, same=.true.)
    else
      call kedge_field(k, 'ice/thickness', floes%thickness, grid, offset)
      call kedge_field(k, 'ice/age', floes%age, grid, offset)
    end if
  end subroutine

  subroutine check()
    if (ierr < 0) call fail()
  end subroutine

  subroutine fail()
    write (error_unit, '(a)') kedge_error(k)
    call MPI_Abort(MPI_COMM_WORLD, 1)
  end subroutine

  subroutine divide_grid()
    type(MPI_Comm) :: half
    integer :: patches(2), patch(2)
    patches = 0
    call MPI_Comm_split(MPI_COMM_WORLD, merge(0, 1, is_ocean), rank, half)
    call MPI_Dims_create(ranks/2, 2, patches)
    call MPI_Cart_create(half, 2, patches, [.false., .false.], .false., component)
    call MPI_Cart_coords(component, mod(rank, ranks/2), 2, patch)
    offset = grid*patch/patches
    nx = grid(1)*(patch(1) + 1)/patches(1) - offset(1)
    ny = grid(2)*(patch(2) + 1)/patches(2) - offset(2)
  end subroutine

  subroutine exchange_halos()
    call shift(0, +1, temperature(nx, 1:ny, :), temperature(0, 1:ny, :))
    call shift(0, -1, temperature(1, 1:ny, :), temperature(nx + 1, 1:ny, :))
    call shift(1, +1, temperature(1:nx, ny, :), temperature(1:nx, 0, :))
    call shift(1, -1, temperature(1:nx, 1, :), temperature(1:nx, ny + 1, :))
  end subroutine

  subroutine shift(axis, direction, edge, halo)
    integer, intent(in) :: axis, direction
    real(real64), intent(in) :: edge(:, :)
    real(real64), intent(inout) :: halo(:, :)
    real(real64) :: passed(size(edge, 1), nz)
    integer :: source, destination
    passed = edge
    call MPI_Cart_shift(component, axis, direction, source, destination)
    call MPI_Sendrecv_replace(passed, size(passed), MPI_REAL8, destination, 0, source, 0, component, MPI_STATUS_IGNORE)
    if (source /= MPI_PROC_NULL) halo = passed
  end subroutine

  ! Swaps a surface field with the other component's rank for the same patch.
  subroutine couple(field)
    real(real64), intent(inout) :: field(nx, ny)
    call MPI_Sendrecv_replace(field, nx*ny, MPI_REAL8, partner, 0, partner, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE)
  end subroutine

  ! Unlike a sum, a maximum does not depend on how the grid is divided.
  real(real64) function component_max(field)
    real(real64), intent(in) :: field(:, :)
    call MPI_Allreduce(maxval(field), component_max, 1, MPI_REAL8, MPI_MAX, component)
  end function

  subroutine step_ocean()
    real(real64) :: surface(nx, ny), cooling
    associate (t => temperature)
      surface = t(1:nx, 1:ny, 1)
      cooling = 1d-3*(component_max(surface) + 3*sin(step/50d0))
      heat_lost = heat_lost + cooling
      call couple(surface) ! now the ice's thickness
      t(1:nx, 1:ny, :) = 0.959d0*t(1:nx, 1:ny, :) + 0.001d0*cshift(t(1:nx, 1:ny, :), 1, 3) &
                         + 0.01d0*((t(:nx - 1, 1:ny, :) + t(2:, 1:ny, :)) + (t(1:nx, :ny - 1, :) + t(1:nx, 2:, :)))
      t(1:nx, 1:ny, 1) = t(1:nx, 1:ny, 1) - cooling/(1 + surface)
    end associate
    call exchange_halos()
  end subroutine

  subroutine step_ice()
    real(real64) :: surface(nx, ny), thickest
    surface = floes%thickness
    thickest = component_max(surface)
    call couple(surface) ! now the ocean's temperature
    floes%thickness = max(0.01d0, floes%thickness - 1d-3*surface/(1 + thickest))
    floes%age = floes%age + floes%thickness
  end subroutine

  ! Hashes a column's values with its place in the global grid.
  integer(int64) function hash(i, j, values)
    integer, intent(in) :: i, j
    real(real64), intent(in) :: values(:)
    integer :: n
    hash = (offset(2) + j)*grid(1) + offset(1) + i
    do n = 1, size(values)
      hash = ieor(hash, transfer(values(n), hash))
      hash = iand(hash, 2_int64**31 - 1)*2147483629_int64 + shiftr(hash, 31)
    end do
  end function
end program
