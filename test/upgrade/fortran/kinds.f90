! With -DRELEASE=N it saves state of every type through the module of release 0.N.
! Otherwise it loads that state by value, and saves it again. Either way it prints it.
program kinds
  use, intrinsic :: iso_fortran_env, only: int8
  use kedge
  implicit none
  type cell_t
    real(8) :: heat = 0, salt = 0
  end type
  type(cell_t), target, save :: cells(5)
  real(8), target, save :: u(4, 3) = 0, time = 0
  real(4), target, save :: r4(2, 2) = 0; real(10), target, save :: r10 = 0; real(16), target, save :: r16 = 0
  integer(1), target, save :: i1 = 0; integer(8), target, save :: i8(2) = 0; integer(16), target, save :: i16 = 0
  complex(8), target, save :: c8 = 0; complex(16), target, save :: c16 = 0
  logical(1), target, save :: l1 = .false.; logical, target, save :: wet(3) = .false.
  character(12), target, save :: title = ''
  character(3), target, save :: tracers(2, 2) = ''
  character(3), allocatable, save :: copy(:, :)
  type(kedge_t) :: k
  type(kedge_info_t) :: from
  character(:), allocatable :: path
  integer :: ierr, note = 0

  call kedge_open(k, ierr); call must()
#ifdef RELEASE
#define FIELD(name, array) call kedge_protect(k, name, array, ierr); call must()
  call state()
  call kedge_restore(k, from, ierr)
  cells = [(cell_t(note, -2*note), note=1, 5)]
  u = reshape([(note, note=1, 12)], [4, 3]); r4 = real(u(:2, :2))
  time = 2.5; r10 = 4; r16 = 5; i1 = 6; i8 = [7, 8]; i16 = 9; c8 = (1, 2); c16 = (3, 4); note = 42
  l1 = .true.; wet = [.true., .false., .true.]; title = 'north sea'
  tracers = reshape(['DIC', 'Alk', 'PO4', 'DOP'], [2, 2])
  call write_note()
  call kedge_checkpoint(k, 5, ierr, KEDGE_REQUIRED); call must()
#else
#define FIELD(name, array) call kedge_field(k, name, array)
  do while (kedge_loading(k, from, ierr)); call state(); end do
  call must()
  call kedge_read_path(k, 'note', path, ierr); call must()
  open (10, file=path); read (10, *) note; close (10)
  call write_note()
  do while (kedge_saving(k, from%step + 1, ierr, KEDGE_REQUIRED)); call state(); end do
  call must()
#endif
  call kedge_wait(k, KEDGE_DURABLE, ierr); call must()
  print '(*(g0, 1x))', 'from', from%step, cells, u, time, r4, r10, r16, i1, i8, i16, c8, c16, l1, wet, tracers, title, note
  call kedge_close(k, ierr)

contains

  subroutine state()
#if RELEASE == 1
    FIELD('cells', cells)
    FIELD('u', u)
    FIELD('time', time)
#elif defined(RELEASE)
    call kedge_protect_block(k, 'cells', cells, [5], [0], ierr); call must()
    call kedge_protect_block(k, 'u', u, [2, 3], [0, 0], ierr, halo=[1, 0]); call must()
    call kedge_protect_same(k, 'time', time, ierr); call must()
#else
    integer(int8), allocatable :: bytes(:)
    if (kedge_has(k, 'cells')) then
      call kedge_old_bytes(k, 'cells', bytes)
      cells = transfer(bytes, cells, size(cells))
    else
      FIELD('heat', cells%heat)
      FIELD('salt', cells%salt)
    end if
    call kedge_field(k, 'u', u, [2, 3], [0, 0], halo=[1, 0])
    call kedge_field(k, 'time', time, same=.true.)
#endif
    FIELD('r4', r4)
    FIELD('r10', r10)
    FIELD('r16', r16)
    FIELD('i1', i1)
    FIELD('i8', i8)
    FIELD('i16', i16)
    FIELD('c8', c8)
    FIELD('c16', c16)
    FIELD('l1', l1)
    FIELD('wet', wet)
    FIELD('title', title)
#ifdef RELEASE
    FIELD('tracers', tracers)
#else
    copy = tracers; call kedge_texts(k, 'tracers', copy); tracers = copy
#endif
  end subroutine

  subroutine write_note()
    call kedge_write_path(k, 'note', path, ierr); call must()
    open (10, file=path); write (10, *) note; close (10)
  end subroutine

  subroutine must()
    if (ierr /= KEDGE_OK) error stop kedge_error(k)
  end subroutine
end program
