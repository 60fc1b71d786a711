! A model that forgets a module's allocatable array. To put its flag back would crash it.
module ice
  implicit none
  real(8), allocatable :: thickness(:, :), age(:, :), work(:, :)
  logical :: ready = .false.
contains
  subroutine advance()
    if (.not. ready) allocate (work(4, 3))
    ready = .true.
    if (.not. allocated(work)) error stop 'no work array'
    age(:, :) = age + 1
    work(:, :) = sqrt(age)
    thickness(:, :) = thickness + work
  end subroutine
end module

program forgets
  use ice
  use kedge
  implicit none
  type(kedge_t) :: k
  type(kedge_info_t) :: from
  integer :: ierr, step
  allocate (thickness(4, 3), age(4, 0:2), source=0d0)
  call kedge_open(k, ierr)
  do while (kedge_loading(k, from, ierr)); call kedge_field(k, 'thickness', thickness); end do
  if (ierr < 0) error stop kedge_error(k)
  do step = int(from%step) + 1, 2
    call advance()
    do while (kedge_saving(k, step, ierr, KEDGE_REQUIRED)); call kedge_field(k, 'thickness', thickness); end do
    if (ierr < 0) error stop kedge_error(k)
  end do
  call kedge_close(k, ierr)
end program
