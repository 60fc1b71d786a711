! Names components of arrays of records in every way that is known to trouble a compiler. Each must be saved as 1, 2, 3,
! be loaded back into its own place, and leave the program's arrays where they are.
module records
  use kedge
  implicit none
  type cell_t
    real(8) :: before = -1, x = 0
  end type
  type, extends(cell_t) :: wide_t
    real(8) :: after = -2
    integer(1) :: tail = 0
  end type
  type outer_t
    integer :: head = 0
    type(cell_t) :: inner
  end type
  type model_t
    type(cell_t), allocatable :: cells(:)
    class(cell_t), allocatable :: any(:)
  end type
  type(kedge_t) :: k
  integer :: named

contains

  character(2) function next()
    named = named + 1
    write (next, '(i0)') named
  end function

  subroutine by_class(cells)
    class(cell_t), intent(inout) :: cells(:)
    call kedge_field(k, next(), cells%x)
    call kedge_field(k, next(), cells(1:3)%x)
    select type (cells)
    type is (wide_t)
      call kedge_field(k, next(), cells%x)
    end select
  end subroutine

  subroutine by_method(self, same)
    class(model_t), intent(inout) :: self
    logical, intent(in), optional :: same
    call kedge_field(k, next(), self%cells%x, same=same)
    call kedge_field(k, next(), self%any%x)
  end subroutine
end module

program sections
  use records
  implicit none
  type(model_t) :: model
  type(cell_t), allocatable :: cells(:)
  class(cell_t), allocatable :: any_cells(:)
  type(wide_t), target :: wide(3)
  type(outer_t) :: outer(3)
  type(kedge_info_t) :: from
  real(8) :: plain(3)
  integer :: ierr, i, count

  allocate (cells(3), model%cells(3))
  allocate (wide_t :: any_cells(3), model%any(3))
  call set(1)
  call kedge_open(k, ierr)
  do while (kedge_saving(k, 1, ierr, KEDGE_REQUIRED)); call state(); end do
  if (ierr == KEDGE_OK) call kedge_wait(k, KEDGE_SAVED, ierr)
  if (ierr /= KEDGE_OK) error stop kedge_error(k)

  call set(0)
  do while (kedge_loading(k, from, ierr))
    call state()
    count = named
    named = 0
    do i = 1, count
      call kedge_field(k, next(), plain)
      if (any(nint(plain) /= [1, 2, 3])) print *, 'field', i, 'was saved as', plain
    end do
  end do
  if (ierr /= KEDGE_OK) error stop kedge_error(k)
  do i = 1, 3
    if (any(nint([cells(i)%x, any_cells(i)%x, model%cells(i)%x, model%any(i)%x, wide(i)%x, outer(i)%inner%x]) /= i)) stop 1
    if (any(nint([cells(i)%before, any_cells(i)%before, model%cells(i)%before, model%any(i)%before, wide(i)%before]) /= -1)) stop 2
  end do
  deallocate (cells, any_cells, model%cells, model%any)
  call kedge_close(k, ierr)
  print '(i0, a)', count, ' passed'

contains

  subroutine set(factor)
    integer, intent(in) :: factor
    do i = 1, 3
      cells(i)%x = factor*i; any_cells(i)%x = factor*i; wide(i)%x = factor*i
      model%cells(i)%x = factor*i; model%any(i)%x = factor*i; outer(i)%inner%x = factor*i
    end do
  end subroutine

  subroutine state()
    named = 0
    call kedge_field(k, next(), cells%x)
    call kedge_field(k, next(), any_cells%x)
    call kedge_field(k, next(), model%cells%x)
    call kedge_field(k, next(), wide%cell_t%x)
    call kedge_field(k, next(), outer%inner%x)
    associate (inner => outer%inner, x => wide%x)
      call kedge_field(k, next(), inner%x)
      call kedge_field(k, next(), x)
    end associate
    call by_class(wide)
    call by_method(model)
  end subroutine
end program
