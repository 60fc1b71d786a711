! units LAST: writes a file of each access and form, opened in each way before the load, and one of direct access.
! Each gets a header if it is empty, a row at each step up to LAST, and then a last row that no checkpoint has.
program units
  use kedge
  implicit none
  character(*), parameter :: accesses(2) = ['sequential', 'stream    '], forms(2) = ['formatted  ', 'unformatted']
  character(*), parameter :: statuses(3) = ['unknown', 'unknown', 'replace'], positions(3) = ['append', 'asis  ', 'asis  ']
  character(*), parameter :: orders(2) = ['native    ', 'big_endian']
  type(kedge_t) :: k
  type(kedge_info_t) :: from
  integer :: unit(2, 2, 3), direct, unended, a, f, o, step, last, bytes, ierr
  character(8) :: text

  call get_command_argument(1, text)
  read (text, *) last
  do a = 1, 2; do f = 1, 2; do o = 1, 3
    write (text, '(a, 3i1)') 'unit', a, f, o
    open (newunit=unit(a, f, o), file=trim(text), access=accesses(a), form=forms(f), status=statuses(o), &
          position=positions(o), convert=orders(f))
  end do; end do; end do
  open (newunit=direct, file='direct', access='direct', recl=4)
  open (newunit=unended, file='unended', access='stream', form='formatted', status='replace')
  call kedge_open(k, ierr)
  do while (kedge_loading(k, from, ierr)); end do
  if (ierr < 0) error stop kedge_error(k)
  do step = int(from%step) + 1, last + 1
    do a = 1, 2; do f = 1, 2; do o = 1, 3
      inquire (unit(a, f, o), size=bytes)
      if (a == 2) inquire (unit(a, f, o), pos=bytes)
      if (bytes < a) call add(360)
      call add(step)
    end do; end do; end do
    write (direct, rec=step) step
    write (unended, '(i0)', advance='no') step
    if (step > last) exit
    do while (kedge_saving(k, step, ierr, KEDGE_REQUIRED)); end do
    if (ierr < 0) error stop kedge_error(k)
  end do
  call kedge_close(k, ierr)
contains
  subroutine add(number)
    integer, intent(in) :: number
    if (f == 1) write (unit(a, f, o), '(i0)') number
    if (f == 2) write (unit(a, f, o)) number
  end subroutine
end program
