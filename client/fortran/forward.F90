! For gfortran, whose calls of kedge_field must reach C through a Fortran procedure, although that copies a section like cells%salt.
! If it passes such a section of an allocatable array straight to C, it shifts the program's own array by the component's offset.
! flang has no such fault, and cannot compile these. See journal/state-by-value.md.
#ifdef __GFORTRAN__
#define FORWARD
#include "specifics.inc"
#include "texts.inc"
#define SIZED
#include "specifics.inc"
#endif
