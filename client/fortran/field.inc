! One specific procedure of kedge_field, for arrays and scalars of one type. descriptor.c does its work.
! With SIZED, it is the twin that takes size=, which has a name of its own.
#define ITSELF(word) word
#ifdef SIZED
#define PROCEDURE_NAME ITSELF(NAME)_sized
#define C_NAME LABEL // '_sized'
#define LAST ierr, size
#else
#define PROCEDURE_NAME NAME
#define C_NAME LABEL
#define LAST ierr
#endif
#define ARGUMENTS k, name, array, global_shape, offset, halo, halo_after, array_name, same, LAST
#if defined(FORWARD)
subroutine PROCEDURE_NAME(ARGUMENTS)
  use, intrinsic :: iso_c_binding
  use kedge, only: kedge_t
  implicit none
#include "arguments.inc"
#ifdef WHOLE
  allocatable :: array
#endif
  interface
    subroutine in_c(ARGUMENTS) &
      bind(c, name=C_NAME)
      import
#include "arguments.inc"
    end subroutine
    subroutine kedge_check_span(k, name, array)
      import
      type(kedge_t), intent(in) :: k
      character(*), intent(in) :: name
      type(*) :: array(..)
    end subroutine
  end interface
  call kedge_check_span(k, name, array)
  if (present(array_name)) then ! gfortran 12 cannot compile a call that passes an optional string on to C
    call in_c(k, name, array, global_shape, offset, halo, halo_after, trim(array_name), same, LAST)
  else
#ifdef SIZED
    call in_c(k, name, array, global_shape, offset, halo, halo_after, same=same, ierr=ierr, size=size)
#else
    call in_c(k, name, array, global_shape, offset, halo, halo_after, same=same, ierr=ierr)
#endif
  end if
#elif defined(__GFORTRAN__)
subroutine PROCEDURE_NAME(ARGUMENTS) ! see forward.F90
  import
#include "arguments.inc"
#ifdef WHOLE
  allocatable :: array
#endif
#else
subroutine PROCEDURE_NAME(ARGUMENTS) &
  bind(c, name=C_NAME)
  import
#include "arguments.inc"
#endif
end subroutine
#undef PROCEDURE_NAME
#undef C_NAME
#undef LAST
#undef NAME
#undef LABEL
#undef TYPE
#undef WHOLE
