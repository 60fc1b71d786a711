! kedge_field for an array of text. gfortran misplaces some sections of those, and some pointers to them, and leaves no mark in
! the descriptor. So it gets an allocatable dummy, which takes neither. See journal/bugs/gfortran-misplaces-sections.md.
#define NAME kedge_texts
#define LABEL 'kedge_field_texts'
#define TYPE character(len=*, kind=c_char)
#define WHOLE
#include "field.inc"
