! Saves and loads the states of states.h, as sections of arrays.
program driver
  use iso_c_binding
  use kedge
  implicit none
  type, bind(c) :: item
    type(c_ptr) :: at
    integer(c_int64_t) :: id, is_file, is_block, width, shape(2), strides(2), global(2), offset(2)
  end type
  interface
    integer(c_int64_t) function next_action(strided) bind(c)
      import
      integer(c_int), value :: strided
    end function
    type(c_ptr) function item_at(i) bind(c)
      import
      integer(c_int), value :: i
    end function
    subroutine spoil(i) bind(c)
      import
      integer(c_int), value :: i
    end subroutine
    subroutine pass_file(i, path) bind(c)
      import
      integer(c_int), value :: i
      character(kind=c_char) :: path(*)
    end subroutine
    integer(c_int) function level_to_await() bind(c)
      import
    end function
  end interface
  type(kedge_t) :: k
  type(kedge_info_t) :: from
  type(item), pointer :: it
  character(:), allocatable :: name, path
  integer :: step, ierr, i = -1

  step = int(next_action(1))
  call kedge_open(k, ierr); call must()
  do while (step /= 0)
    if (step < 0) then
      do while (kedge_loading(k, from, ierr)); call state(); end do
      call must()
      if (from%step /= -step) error stop 'another step was loaded'
      call pass_files()
    else
      call pass_files()
      do while (kedge_saving(k, step, ierr, KEDGE_REQUIRED)); call state(); end do
      call must()
      do while (next_item()); call spoil(i); end do
      if (level_to_await() /= 0) call kedge_wait(k, level_to_await(), ierr)
      call must()
    end if
    step = int(next_action(1))
  end do
  call kedge_close(k, ierr); call must()

contains

  subroutine must()
    if (ierr /= 0) error stop kedge_error(k)
  end subroutine

  logical function next_item()
    character(32) :: text
    next_item = c_associated(item_at(i + 1))
    i = merge(i + 1, -1, next_item)
    if (.not. next_item) return
    call c_f_pointer(item_at(i), it)
    write (text, '(a, i0)') 'item', it%id
    name = trim(text)
  end function

  subroutine pass_files()
    do while (next_item())
      if (it%is_file == 0) cycle
      if (step > 0) call kedge_write_path(k, name, path, ierr)
      if (step < 0) call kedge_read_path(k, name, path, ierr)
      call must()
      call pass_file(i, path//c_null_char)
    end do
  end subroutine

  subroutine state()
    integer(1), pointer :: bytes(:, :)
    real(4), pointer :: narrow(:, :)
    real(8), pointer :: wide(:, :)
    integer :: whole(2), last, gap, global(2), offset(2)
    do while (next_item())
      if (it%is_file /= 0) cycle
      gap = int(it%strides(1)/it%width); last = int(it%shape(1))*gap
      whole = int([it%strides(2)/it%width, it%shape(2)]); global = int(it%global); offset = int(it%offset)
      call c_f_pointer(it%at, bytes, whole); call c_f_pointer(it%at, narrow, whole); call c_f_pointer(it%at, wide, whole)
      select case (merge(-it%width, it%width, it%is_block /= 0))
      case (1); call kedge_field(k, name, bytes(:last:gap, :))
      case (4); call kedge_field(k, name, narrow(:last:gap, :))
      case (8); call kedge_field(k, name, wide(:last:gap, :))
      case (-1); call kedge_field(k, name, bytes(:last:gap, :), global_shape=global, offset=offset)
      case (-4); call kedge_field(k, name, narrow(:last:gap, :), global_shape=global, offset=offset)
      case (-8); call kedge_field(k, name, wide(:last:gap, :), global_shape=global, offset=offset)
      end select
    end do
  end subroutine
end program
