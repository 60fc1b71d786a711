! The procedure of kedge_field for one type and one rank.
subroutine JOINED(NAME)JOINED(SUFFIX)(ARGUMENTS)
#ifdef FORWARD
  use, intrinsic :: iso_c_binding
  use kedge, only: kedge_t, kedge_field_any_rank
  implicit none
#include "arguments.inc"
  call kedge_field_any_rank(ARGUMENTS)
#else
  import
#include "arguments.inc"
#endif
end subroutine
#undef SUFFIX
#undef SHAPE
