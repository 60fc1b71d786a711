! The arguments of kedge_field. intent(inout) makes an expression or a vector subscript a compile-time error.
type(kedge_t), intent(in) :: k
character(len=*, kind=c_char), intent(in) :: name
TYPE, intent(inout) :: array(..)
type(*), intent(in), optional :: global_shape(..), offset(..), halo(..), halo_after(..) ! integers of 4 or 8 bytes
character(len=*, kind=c_char), intent(in), optional :: array_name
logical(4), intent(in), optional :: same
integer(c_int), intent(out), optional :: ierr
#ifdef SIZED
type(*), intent(in) :: size(..) ! one integer of 4 or 8 bytes
#endif
