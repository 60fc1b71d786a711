! cost.c, in Fortran.
program cost
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use kedge
  implicit none
  type(kedge_t) :: k
  type(kedge_info_t) :: info
  type(kedge_status_t) :: status
  real(real64) :: seconds(3)
  real(real64), allocatable :: state(:)
  integer(int64) :: start, called, saved, cleared, restored, rate
  integer :: round, i, ierr

  allocate (state(argument(1)/8))
  call kedge_open(k, ierr); call must()
  do round = 1, argument(2)
    do i = 1, size(state)
      state(i) = i + round
    end do
    call system_clock(start, rate)
    do while (kedge_saving(k, round, ierr, KEDGE_REQUIRED)); call kedge_field(k, 'state', state); end do
    call must()
    call system_clock(called)
    call kedge_wait(k, KEDGE_SAVED, ierr); call must()
    call system_clock(saved)
    call kedge_status(k, status, ierr); call must()
    call kedge_wait(k, KEDGE_DURABLE, ierr); call must()

    state = 0
    call system_clock(cleared)
    call kedge_probe(k, info, ierr); call must()
    do while (kedge_loading(k, info, ierr)); call kedge_field(k, 'state', state); end do
    call must()
    call system_clock(restored)
    seconds = real([called - start, saved - start, restored - cleared], real64)/real(rate, real64)
    print '(4f16.9)', seconds, seconds(1) - status%pause_s
    do i = 1, size(state)
      if (nint(state(i)) /= i + round) error stop 'a restored value is wrong'
    end do
  end do
  call kedge_close(k, ierr)
contains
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
