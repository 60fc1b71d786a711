! blowup.c, with single precision that overflows on every rank.
program blowup
  use, intrinsic :: ieee_arithmetic
  use kedge
  implicit none
  type(kedge_t) :: k
  type(kedge_info_t) :: from
  real, allocatable :: sea(:, :)
  character(8) :: text
  integer :: step, last, ierr

  call get_command_argument(1, text)
  read (text, *) last
  allocate (sea(1001, 601), source=0.0)
  sea(:, 1) = ieee_value(0.0, ieee_quiet_nan)
  call kedge_open(k, ierr); call must()
  do while (kedge_loading(k, from, ierr)); call kedge_field(k, 'sea', sea); end do
  call must()
  do step = int(from%step) + 1, last
    if (step >= 4) sea(1005 - step, 601) = ieee_value(0.0, ieee_positive_inf)
    do while (kedge_saving(k, step, ierr, KEDGE_REQUIRED)); call kedge_field(k, 'sea', sea); end do
    call must()
    call kedge_wait(k, KEDGE_SAVED, ierr); call must()
  end do
  call kedge_close(k, ierr)
contains
  subroutine must()
    if (ierr < 0) error stop kedge_error(k)
  end subroutine
end program
