! A model whose state moves, or reaches Kedge through copies. Usage: patterns LAST_STEP. It prints a digest of all of it.
module shifting
  use, intrinsic :: iso_fortran_env, only: int64
  use kedge
  implicit none
  integer, parameter :: side = 600 ! enough for copy-on-write
  type cell_t
    real(8) :: heat = 4, salt = 35, flow(2) = 0
  end type
  type level_t
    real(8), allocatable :: u(:), time
    character(:), allocatable :: diary
  end type
  type(cell_t), allocatable, target :: cells(:)
  type(level_t) :: now, next
  real(8), allocatable :: padded(:, :), old(:, :), new(:, :), tracer(:)
  integer :: step = 0

contains

  subroutine state(k)
    type(kedge_t), intent(in) :: k
    real(8), pointer :: heat(:)
    real(8), allocatable :: copy(:, :)
    integer :: length
    heat => cells%heat
    call kedge_field(k, 'step', step, same=.true.)
    call by_shape(k, 'salt', cells%salt)
    call kedge_field(k, 'heat', heat)
    call kedge_field(k, 'eastward', cells(size(cells):1:-1)%flow(1))
    call by_size(k, 'northward', cells%flow(2), size(cells))
    call by_contiguous(k, 'interior', padded(1:side, 1:side))
    call kedge_field(k, 'old', old)
    call kedge_field(k, 'half of old', old(:, side/2:))
    call kedge_field(k, 'tracer', tracer)
    call kedge_field(k, 'u', now%u)
    call kedge_field(k, 'time', now%time)
    length = len(now%diary)
    call kedge_field(k, 'length', length)
    if (kedge_is_loading(k)) now%diary = repeat(' ', length)
    call kedge_field(k, 'diary', now%diary)
    ! This one lies elsewhere in each run of the routine.
    allocate (copy, source=new)
    call move_alloc(copy, new)
    call kedge_field(k, 'new', new)
  end subroutine

  subroutine by_shape(k, name, field)
    type(kedge_t), intent(in) :: k
    character(*), intent(in) :: name
    real(8), intent(inout), target :: field(:)
    call kedge_field(k, name, field)
  end subroutine

  subroutine by_size(k, name, field, n)
    type(kedge_t), intent(in) :: k
    character(*), intent(in) :: name
    integer, intent(in) :: n
    real(8), intent(inout) :: field(n)
    call kedge_field(k, name, field)
  end subroutine

  subroutine by_contiguous(k, name, field)
    type(kedge_t), intent(in) :: k
    character(*), intent(in) :: name
    real(8), intent(inout), target, contiguous :: field(:, :)
    call kedge_field(k, name, field)
  end subroutine

  ! gfortran moves an allocatable dummy here, although its shape stays.
  subroutine advect(u)
    real(8), allocatable, intent(inout) :: u(:)
    real(8) :: flux(size(u))
    flux = 0.75d0*u + 0.25d0*cshift(u, 1)
    u = cshift(flux, -3)
  end subroutine

  subroutine advance()
    real(8), allocatable :: spare(:, :)
    integer :: i
    step = step + 1
    call advect(tracer)
    next%u = now%u + tracer
    next%time = now%time + 0.5d0
    next%diary = now%diary//achar(64 + step)
    now = next
    do i = 1, size(cells)
      cells(i) = cell_t(cells(i)%heat/2 + i, cells(i)%salt + cells(i)%heat, cells(i)%flow + [i, -step])
    end do
    padded(1:side, 1:side) = padded(1:side, 1:side)/2 + new
    old = old + 2*new + 1
    call move_alloc(old, spare)
    call move_alloc(new, old)
    call move_alloc(spare, new)
  end subroutine

  integer(int64) function digest(values)
    real(8), intent(in) :: values(:)
    integer :: i
    digest = 0
    do i = 1, size(values)
      digest = ieor(digest, transfer(values(i), digest))
      digest = iand(digest, 2_int64**31 - 1)*2147483629_int64 + shiftr(digest, 31)
    end do
  end function
end module

program patterns
  use shifting
  implicit none
  type(kedge_t) :: k
  type(kedge_info_t) :: from
  type(kedge_status_t) :: status
  character(8) :: text
  integer :: last, ierr, i

  call get_command_argument(1, text)
  read (text, *) last
  allocate (cells(side*side), old(side, side), new(side, side))
  allocate (padded(0:side + 1, 0:side + 1), source=0d0)
  do i = 1, side
    old(:, i) = i
    new(i, :) = i
  end do
  tracer = [(mod(i*i, 97), i=1, 1000)]
  now%u = tracer
  now%time = 0
  now%diary = ''

  call kedge_open(k, ierr)
  do while (kedge_loading(k, from, ierr)); call state(k); end do
  if (ierr < 0) error stop kedge_error(k)
  do while (step < last)
    call advance()
    do while (kedge_saving(k, step, ierr, KEDGE_REQUIRED)); call state(k); end do
    if (ierr /= KEDGE_OK) error stop kedge_error(k)
    call negate()
    call kedge_wait(k, KEDGE_SAVED, ierr)
    if (ierr /= KEDGE_OK) error stop kedge_error(k)
    call negate()
  end do
  call kedge_status(k, status, ierr)
  print '(a, 1x, i0, ": ", a, *(1x, z0))', status%mode, from%step, now%diary, digest(cells%heat), digest(cells%salt), &
    digest(cells%flow(1)), digest(cells%flow(2)), digest([padded]), digest([old]), digest([new]), digest([tracer, now%u, now%time])
  call kedge_close(k, ierr)

contains

  subroutine negate()
    old = -old
    new = -new
    padded = -padded
  end subroutine
end program
