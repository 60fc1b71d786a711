! The specific procedures of kedge_field: one for each intrinsic type, so that a derived type does not compile.
#define NAME kedge_field_integer1
#define LABEL 'kedge_field_integer1'
#define TYPE integer(1)
#include "field.inc"
#define NAME kedge_field_integer2
#define LABEL 'kedge_field_integer2'
#define TYPE integer(2)
#include "field.inc"
#define NAME kedge_field_integer4
#define LABEL 'kedge_field_integer4'
#define TYPE integer(4)
#include "field.inc"
#define NAME kedge_field_integer8
#define LABEL 'kedge_field_integer8'
#define TYPE integer(8)
#include "field.inc"
#define NAME kedge_field_integer16
#define LABEL 'kedge_field_integer16'
#define TYPE integer(16)
#include "field.inc"
#define NAME kedge_field_real4
#define LABEL 'kedge_field_real4'
#define TYPE real(4)
#include "field.inc"
#define NAME kedge_field_real8
#define LABEL 'kedge_field_real8'
#define TYPE real(8)
#include "field.inc"
#define NAME kedge_field_real16
#define LABEL 'kedge_field_real16'
#define TYPE real(16)
#include "field.inc"
#define NAME kedge_field_complex4
#define LABEL 'kedge_field_complex4'
#define TYPE complex(4)
#include "field.inc"
#define NAME kedge_field_complex8
#define LABEL 'kedge_field_complex8'
#define TYPE complex(8)
#include "field.inc"
#define NAME kedge_field_complex16
#define LABEL 'kedge_field_complex16'
#define TYPE complex(16)
#include "field.inc"
#define NAME kedge_field_logical1
#define LABEL 'kedge_field_logical1'
#define TYPE logical(1)
#include "field.inc"
#define NAME kedge_field_logical2
#define LABEL 'kedge_field_logical2'
#define TYPE logical(2)
#include "field.inc"
#define NAME kedge_field_logical4
#define LABEL 'kedge_field_logical4'
#define TYPE logical(4)
#include "field.inc"
#define NAME kedge_field_logical8
#define LABEL 'kedge_field_logical8'
#define TYPE logical(8)
#include "field.inc"
#define NAME kedge_field_character
#define LABEL 'kedge_field_character'
#define TYPE character(len=*, kind=c_char)
#include "field.inc"
#ifdef __GFORTRAN__
#define NAME kedge_field_logical16
#define LABEL 'kedge_field_logical16'
#define TYPE logical(16)
#include "field.inc"
#define NAME kedge_field_character4
#define LABEL 'kedge_field_character4'
#define TYPE character(len=*, kind=4)
#include "field.inc"
#endif
#if defined(__GFC_REAL_10__) || defined(__x86_64__)
#define NAME kedge_field_real10
#define LABEL 'kedge_field_real10'
#define TYPE real(10)
#include "field.inc"
#define NAME kedge_field_complex10
#define LABEL 'kedge_field_complex10'
#define TYPE complex(10)
#include "field.inc"
#endif
