! Two set-ups, of which the first has a size that only it knows, and a section with strides.
program mesh
  use kedge
  implicit none
  type(kedge_t) :: k
  type(kedge_info_t) :: info
  real(8), allocatable :: w(:, :)
  real(8) :: total = 0
  integer :: n, input, extra, ierr, unit, i, step
  character(16) :: launch, rank, way

  call get_environment_variable('KEDGE_LAUNCH', launch)
  call get_environment_variable('KEDGE_RANK', rank)
  call kedge_open(k, ierr)
  do while (kedge_setting_up(k, 'mesh', ierr))
    way = merge('recalled', 'computed', kedge_is_loading(k))
    if (.not. kedge_is_loading(k)) then
      open (newunit=unit, file='input', action='read')
      read (unit, *) input
      close (unit)
      n = 100000 + input
      allocate (w(3, n))
      w = 0
      w(2, :) = [(i*input, i=1, n)]
    end if
    call kedge_field(k, 'n', n)
    if (.not. allocated(w)) allocate (w(3, n), source=0d0)
    call kedge_field(k, 'w', w(2, :))
  end do
  if (ierr /= KEDGE_OK) error stop kedge_error(k)
  do while (kedge_setting_up(k, 'extra', ierr))
    if (kedge_is_loading(k) .neqv. way == 'recalled') error stop 'only one set-up was recalled'
    if (.not. kedge_is_loading(k)) extra = n + 1
    call kedge_field(k, 'extra', extra)
  end do
  input = n - 100000
  if (extra /= n + 1 .or. sum(w) /= 0.5d0*n*(n + 1)*input) error stop 'wrong values'
  print '(6a, 1x, i0, a)', 'launch ', trim(launch), ' rank ', trim(rank), ' ', trim(way), input, ' .'
  flush (6)

  do while (kedge_loading(k, info, ierr))
    call kedge_field(k, 'total', total)
  end do
  step = int(info%step) + 1
  do while (kedge_saving(k, step, ierr, KEDGE_REQUIRED))
    call kedge_field(k, 'total', total)
  end do
  call kedge_wait(k, KEDGE_SAVED, ierr)
  if (ierr /= KEDGE_OK) error stop kedge_error(k)
  call execute_command_line('. "$HERE/hold.sh.inc"')
  call kedge_close(k, ierr)
end program
