! A model whose particles are plain records, in a buffer with room to spare. Before it allocates that, its set-up uses and frees a table of pointers.
module model
  implicit none
  type particle
    real(8) :: x(3), v(3), mass, age
  end type
  type view
    real(8), pointer :: values(:)
  end type
  type(particle), allocatable, target :: particles(:)
  real(8), target :: grid(10, 200)
contains
  subroutine set_up()
    type(view), allocatable :: columns(:)
    integer :: i
    allocate (columns(200))
    do i = 1, 200
      columns(i)%values => grid(:, i)
    end do
    do i = 1, 200
      call random_number(columns(i)%values)
    end do
  end subroutine
end module

program main
  use kedge
  use model
  implicit none
  type(kedge_t) :: k
  integer :: ierr, used
  call kedge_open(k, ierr)
  call set_up()
  allocate (particles(200))
  used = merge(200, 20, command_argument_count() > 0)
  particles(:used) = particle(1, 2, 1, 5)
  do while (kedge_saving(k, 1, ierr, KEDGE_REQUIRED)); call state(); end do
  if (ierr < 0) print '(2a)', 'refused: ', kedge_error(k)
  if (ierr == 0) print '(a)', 'accepted'
  call kedge_close(k, ierr)
contains
  subroutine state()
    integer :: i
    do i = 1, 3
      call kedge_field(k, 'x'//achar(48 + i), particles%x(i))
      call kedge_field(k, 'v'//achar(48 + i), particles%v(i))
    end do
    call kedge_field(k, 'mass', particles%mass)
    call kedge_field(k, 'age', particles%age)
  end subroutine
end program
