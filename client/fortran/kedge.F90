! Kedge for Fortran: the calls of kedge.h as subroutines. See docs/reference/fortran.md.
!
! Each takes the C call's arguments, then ierr for its result, then the optional ones.
module kedge
  use kedge_c
  implicit none
  private

  public :: kedge_info_t, kedge_open, kedge_open_mpi, kedge_close, kedge_error
  public :: kedge_field, kedge_texts, kedge_saving, kedge_loading, kedge_is_loading, kedge_has, kedge_old_bytes
  public :: kedge_setting_up, kedge_layout_changed, kedge_uncovered
  public :: kedge_drop, kedge_cancel, kedge_skip, kedge_wait
  public :: kedge_status, kedge_advise, kedge_advise_mpi
  public :: kedge_probe, kedge_saved_size, kedge_saved_entry, kedge_write_path, kedge_read_path
  public :: kedge_output_path, kedge_output_flushed
  public :: kedge_protect, kedge_protect_block, kedge_protect_same, kedge_protect_output, kedge_unprotect ! see gone.inc
  public :: kedge_checkpoint, kedge_before_write, kedge_restore

  integer, parameter, public :: KEDGE_OK = 0, KEDGE_NONE = 1, KEDGE_SKIPPED = 2, KEDGE_UNRECORDED = 3
  integer, parameter, public :: KEDGE_EINVAL = -1, KEDGE_ENOAGENT = -2, KEDGE_EMISMATCH = -3, KEDGE_EREPLACED = -4
  integer, parameter, public :: KEDGE_ETIMEOUT = -5, KEDGE_ELOST = -6, KEDGE_EUNREACHABLE = -7, KEDGE_ENOROOM = -8
  integer, parameter, public :: KEDGE_EDENIED = -9, KEDGE_EUNSAFE = -10, KEDGE_ESYSTEM = -11
  integer, parameter, public :: KEDGE_PIN = 2, KEDGE_REQUIRED = 4, KEDGE_REPLACE = 8, KEDGE_ANY_STEP = 16
  integer, parameter, public :: KEDGE_SAVED = 1, KEDGE_DURABLE = 2
  integer, parameter, public :: KEDGE_CHECKPOINT_NOW = 1, KEDGE_STOP_NOW = 2

  integer(c_size_t), parameter :: path_max = 4096

  ! handle_t of descriptor.c.
  type, bind(c), public :: kedge_t
    private
    type(c_ptr) :: core = c_null_ptr
  end type

  ! MPI defines it so, which makes it the same type as mpi_f08's. That module may be built for another compiler.
  type, bind(c) :: MPI_Comm
    integer(c_int) :: MPI_VAL
  end type

  type, public :: kedge_status_t
    type(kedge_info_t) :: saved, durable
    integer(c_int64_t) :: skips
    real(c_double) :: pause_s, stall_s
    character(:), allocatable :: mode, mode_reason, skip_reason
  end type

  interface kedge_field
#include "specifics.inc"
#define SIZED
#include "specifics.inc"
#undef SIZED
  end interface

  interface
#include "texts.inc"
#include "gone.inc"
  end interface

  interface kedge_open_mpi
    module procedure open_mpi, open_mpi_f08
  end interface

  interface kedge_advise_mpi
    module procedure advise_mpi, advise_mpi_f08
  end interface

  interface kedge_saving
    module procedure saving_32, saving_64
  end interface

contains

  subroutine kedge_open(k, ierr, job, run, rank, size, socket, snapshot, max_stall_s, required_timeout_s)
    type(kedge_t), intent(out) :: k
    integer, intent(out) :: ierr
    character(*), intent(in), optional :: job, run, socket, snapshot
    integer, intent(in), optional :: rank, size
    real(c_double), intent(in), optional :: max_stall_s, required_timeout_s
    character(:, c_char), allocatable, target :: c_job, c_run, c_socket, c_snapshot
    type(c_options_t) :: options

    if (present(job)) call point(options%job, c_job, job)
    if (present(run)) call point(options%run, c_run, run)
    if (present(socket)) call point(options%socket, c_socket, socket)
    if (present(snapshot)) call point(options%snapshot, c_snapshot, snapshot)
    if (present(rank)) options%rank = rank
    if (present(size)) options%size = size
    if (present(max_stall_s)) options%max_stall_s = max_stall_s
    if (present(required_timeout_s)) options%required_timeout_s = required_timeout_s
    ierr = c_open(k%core, options)
  contains
    subroutine point(field, storage, text)
      type(c_ptr), intent(out) :: field
      character(:, c_char), allocatable, target, intent(out) :: storage
      character(*), intent(in) :: text
      storage = to_c(text)
      field = c_loc(storage)
    end subroutine
  end subroutine

  subroutine open_mpi(k, job, comm, ierr)
    type(kedge_t), intent(out) :: k
    character(*), intent(in) :: job
    integer, intent(in) :: comm
    integer, intent(out) :: ierr
    ierr = c_open_mpi(k%core, to_c(job), comm)
  end subroutine

  subroutine open_mpi_f08(k, job, comm, ierr)
    type(kedge_t), intent(out) :: k
    character(*), intent(in) :: job
    type(MPI_Comm), intent(in) :: comm
    integer, intent(out) :: ierr
    call open_mpi(k, job, comm%MPI_VAL, ierr)
  end subroutine

  subroutine kedge_close(k, ierr)
    type(kedge_t), intent(inout) :: k
    integer, intent(out) :: ierr
    call c_fit_stack(k%core, .false._c_bool)
    ierr = c_close(k%core)
    k%core = c_null_ptr
  end subroutine

  function kedge_error(k) result(message)
    type(kedge_t), intent(in) :: k
    character(:), allocatable :: message
    message = from_c_pointer(c_error(k%core))
  end function

  logical function saving_64(k, step, ierr, flags)
    type(kedge_t), intent(in) :: k
    integer(c_int64_t), intent(in) :: step
    integer, intent(out) :: ierr
    integer, intent(in), optional :: flags
    integer(c_int) :: bits
    bits = 0
    if (present(flags)) bits = flags
    call c_flush_outputs(k%core, c_funloc(flush_unit))
    saving_64 = c_saving(k%core, step, bits, ierr) /= 0
    call c_fit_stack(k%core, logical(saving_64, c_bool))
  end function

  logical function saving_32(k, step, ierr, flags)
    type(kedge_t), intent(in) :: k
    integer(c_int32_t), intent(in) :: step
    integer, intent(out) :: ierr
    integer, intent(in), optional :: flags
    saving_32 = saving_64(k, int(step, c_int64_t), ierr, flags)
  end function

  logical function kedge_loading(k, info, ierr)
    type(kedge_t), intent(in) :: k
    type(kedge_info_t), intent(out) :: info
    integer, intent(out) :: ierr
    call c_flush_outputs(k%core, c_funloc(flush_unit))
    kedge_loading = c_loading(k%core, info, ierr) /= 0
    call c_move_units(k%core, c_funloc(move_unit))
    call c_fit_stack(k%core, logical(kedge_loading, c_bool))
  end function

  logical function kedge_setting_up(k, key, ierr, flags)
    type(kedge_t), intent(in) :: k
    character(*), intent(in) :: key
    integer, intent(out) :: ierr
    integer, intent(in), optional :: flags
    integer(c_int) :: bits
    bits = 0
    if (present(flags)) bits = flags
    kedge_setting_up = c_setting_up(k%core, to_c(key), bits, ierr) /= 0
    call c_fit_stack(c_null_ptr, logical(kedge_setting_up, c_bool))
  end function

  ! A unit keeps its own position and length, and so does not notice that a restore has changed its file.
  integer(c_int) function move_unit(path, name, bytes, last) bind(c, name='') result(moved)
    type(c_ptr), value :: path, name
    integer(c_int64_t), value :: bytes
    character(kind=c_char), value :: last
    integer :: unit, failure
    integer(c_int64_t) :: known, next
    character(16) :: access, form, position
    moved = 0
    unit = unit_of(path, name)
    if (unit == -1) return
    inquire (unit, size=known, access=access, form=form, position=position)
    next = merge(bytes + 1, 0_c_int64_t, position == 'APPEND')
    if (access == 'STREAM') inquire (unit, pos=next)
    if (known == bytes .and. next == bytes + 1) return
    moved = 1
    if (access /= 'STREAM') then
      call move_sequential_unit(unit, from_c_pointer(path), bytes)
    else if (form == 'FORMATTED' .and. last == new_line('a')) then
      write (unit, '(a)', pos=bytes, iostat=failure) ''
    else if (form == 'FORMATTED') then
      write (unit, '(a)', pos=bytes, advance='no', iostat=failure) last
    else
      write (unit, pos=bytes + 1, iostat=failure)
      endfile (unit, iostat=failure)
    end if
    flush (unit, iostat=failure)
  end function

  ! Standard Fortran has no way to do this. The core measures the file afterwards.
  subroutine move_sequential_unit(unit, path, bytes)
    integer, intent(in) :: unit
    character(*), intent(in) :: path
    integer(c_int64_t), intent(in) :: bytes
    integer :: failure
#ifdef __GFORTRAN__
    if (len(path) > 0) call fseek(unit, bytes, 0, failure)
    endfile (unit, iostat=failure)
    backspace (unit, iostat=failure)
#else
    ! flang opens the file anew if its name is spelt in another way. The program may have left the directory of the old name.
    character(path_max) :: name
    character(16) :: action, order
    integer(c_int64_t) :: found
    inquire (unit, name=name, action=action, convert=order)
    inquire (file='./'//trim(name), size=found)
    if (found /= bytes) name = path
    open (unit, file='/.'//path, status='old', position='append', action=action, convert=order, iostat=failure)
    open (unit, file=trim(name), status='old', position='append', action=action, convert=order, iostat=failure)
#endif
  end subroutine

  pure logical function kedge_is_loading(k)
    type(kedge_t), intent(in) :: k
    kedge_is_loading = c_is_loading(k%core) /= 0
  end function

  pure logical function kedge_has(k, name)
    type(kedge_t), intent(in) :: k
    character(*), intent(in) :: name
    kedge_has = c_has(k%core, to_c(name)) /= 0
  end function

  ! Loads any saved field as bytes, such as a derived type that an earlier release saved whole. A failure gives none.
  subroutine kedge_old_bytes(k, name, bytes, ierr)
    type(kedge_t), intent(in) :: k
    character(*), intent(in) :: name
    integer(c_int8_t), allocatable, target, intent(out) :: bytes(:)
    integer, intent(out), optional :: ierr
    character(:, c_char), allocatable, target :: c_name
    integer(c_size_t), target :: length
    type(c_field_t) :: field
    integer :: code

    c_name = to_c(name)
    length = 0
    if (.not. kedge_is_loading(k)) then
      code = c_cancel(k%core, to_c('kedge_old_bytes cannot save; call it only if kedge_has the name'))
    else if (c_saved_size(k%core, c_name, length) /= KEDGE_OK) then
      code = c_cancel(k%core, to_c(kedge_error(k)))
    end if
    allocate (bytes(length))
    field = c_field_t(name=c_loc(c_name), dimensions=1, shape=c_loc(length))
    if (length > 0) field%ptr = c_loc(bytes)
    code = c_fields(k%core, field, 1_c_size_t)
    if (code /= KEDGE_OK) bytes = bytes(:0)
    if (present(ierr)) ierr = code
  end subroutine

  subroutine kedge_drop(k, name, ierr)
    type(kedge_t), intent(in) :: k
    character(*), intent(in) :: name
    integer, intent(out) :: ierr
    ierr = c_drop(k%core, to_c(name))
  end subroutine

  subroutine kedge_cancel(k, why, ierr)
    type(kedge_t), intent(in) :: k
    character(*), intent(in) :: why
    integer, intent(out) :: ierr
    ierr = c_cancel(k%core, to_c(why))
  end subroutine

  subroutine kedge_skip(k, why, ierr)
    type(kedge_t), intent(in) :: k
    character(*), intent(in) :: why
    integer, intent(out) :: ierr
    ierr = c_skip(k%core, to_c(why))
  end subroutine

  subroutine kedge_wait(k, level, ierr, timeout_s, info)
    type(kedge_t), intent(in) :: k
    integer, intent(in) :: level
    integer, intent(out) :: ierr
    real(c_double), intent(in), optional :: timeout_s
    type(kedge_info_t), intent(out), optional :: info
    real(c_double) :: limit
    limit = -1
    if (present(timeout_s)) limit = timeout_s
    ierr = c_wait(k%core, level, limit, info)
  end subroutine

  subroutine kedge_status(k, status, ierr)
    type(kedge_t), intent(in) :: k
    type(kedge_status_t), intent(out) :: status
    integer, intent(out) :: ierr
    type(c_status_t) :: raw
    ierr = c_status(k%core, raw)
    status%saved = raw%saved
    status%durable = raw%durable
    status%skips = raw%skips
    status%pause_s = raw%pause_s
    status%stall_s = raw%stall_s
    status%mode = from_c(raw%mode)
    status%mode_reason = from_c(raw%mode_reason)
    status%skip_reason = from_c(raw%skip_reason)
  end subroutine

  subroutine kedge_advise(k, advice, ierr)
    type(kedge_t), intent(in) :: k
    integer, intent(out) :: advice, ierr
    advice = 0
    ierr = c_advise(k%core, advice)
  end subroutine

  subroutine advise_mpi(k, advice, comm, ierr)
    type(kedge_t), intent(in) :: k
    integer, intent(in) :: comm
    integer, intent(out) :: advice, ierr
    advice = 0
    ierr = c_advise_mpi(k%core, advice, comm)
  end subroutine

  subroutine advise_mpi_f08(k, advice, comm, ierr)
    type(kedge_t), intent(in) :: k
    type(MPI_Comm), intent(in) :: comm
    integer, intent(out) :: advice, ierr
    call advise_mpi(k, advice, comm%MPI_VAL, ierr)
  end subroutine

  subroutine kedge_probe(k, info, ierr)
    type(kedge_t), intent(in) :: k
    type(kedge_info_t), intent(out) :: info
    integer, intent(out) :: ierr
    ierr = c_probe(k%core, info)
  end subroutine

  subroutine kedge_saved_size(k, name, bytes, ierr)
    type(kedge_t), intent(in) :: k
    character(*), intent(in) :: name
    integer(c_size_t), intent(out) :: bytes
    integer, intent(out) :: ierr
    bytes = 0
    ierr = c_saved_size(k%core, to_c(name), bytes)
  end subroutine

  ! index counts from 1.
  subroutine kedge_saved_entry(k, index, name, bytes, is_file, ierr)
    type(kedge_t), intent(in) :: k
    integer, intent(in) :: index
    character(:), allocatable, intent(out) :: name
    integer(c_size_t), intent(out) :: bytes
    logical, intent(out) :: is_file
    integer, intent(out) :: ierr
    type(c_ptr) :: address
    integer(c_int) :: file
    name = ''
    bytes = 0
    file = 0
    ierr = c_saved_entry(k%core, int(index - 1, c_size_t), address, bytes, file)
    if (ierr == KEDGE_OK) name = from_c_pointer(address)
    is_file = file /= 0
  end subroutine

  subroutine kedge_layout_changed(k, changed, ierr)
    type(kedge_t), intent(in) :: k
    logical, intent(out) :: changed
    integer, intent(out) :: ierr
    integer(c_int) :: answer
    answer = 0
    ierr = c_layout_changed(k%core, answer)
    changed = answer /= 0
  end subroutine

  subroutine kedge_uncovered(k, name, cells, ierr)
    type(kedge_t), intent(in) :: k
    character(*), intent(in) :: name
    integer(c_int64_t), intent(out) :: cells
    integer, intent(out) :: ierr
    cells = 0
    ierr = c_uncovered(k%core, to_c(name), cells)
  end subroutine

  subroutine kedge_write_path(k, name, path, ierr)
    type(kedge_t), intent(in) :: k
    character(*), intent(in) :: name
    character(:), allocatable, intent(out) :: path
    integer, intent(out) :: ierr
    character(kind=c_char) :: buffer(path_max)
    ierr = c_write_path(k%core, to_c(name), buffer, path_max)
    if (ierr /= KEDGE_OK) buffer(1) = c_null_char
    path = from_c(buffer)
  end subroutine

  subroutine kedge_read_path(k, name, path, ierr)
    type(kedge_t), intent(in) :: k
    character(*), intent(in) :: name
    character(:), allocatable, intent(out) :: path
    integer, intent(out) :: ierr
    character(kind=c_char) :: buffer(path_max)
    ierr = c_read_path(k%core, to_c(name), buffer, path_max)
    if (ierr /= KEDGE_OK) buffer(1) = c_null_char
    path = from_c(buffer)
  end subroutine

  subroutine kedge_output_flushed(k, name, ierr)
    type(kedge_t), intent(in) :: k
    character(*), intent(in) :: name
    integer, intent(out) :: ierr
    ierr = c_output_flushed(k%core, to_c(name))
  end subroutine

  subroutine kedge_output_path(k, name, path, ierr)
    type(kedge_t), intent(in) :: k
    character(*), intent(in) :: name
    character(:), allocatable, intent(out) :: path
    integer, intent(out) :: ierr
    character(kind=c_char) :: buffer(path_max)
    ierr = c_output_path(k%core, to_c(name), buffer, path_max)
    if (ierr /= KEDGE_OK) buffer(1) = c_null_char
    path = from_c(buffer)
  end subroutine
end module
