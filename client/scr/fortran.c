/* SCR's Fortran calls, as external subroutines: a name in lower case with one underscore, and
 * the length of each string after the other arguments. */
#include <stdlib.h>
#include <string.h>

#include "dataset.h"

/* One byte more than any call accepts, so that a longer string is refused and not cut. */
struct text {
  char c[SCR_MAX_FILENAME + 1];
};

/* Lengths are int, not size_t: older compilers pass one, and newer ones' low half is right. */
static struct text from_fortran(const char *chars, int length) {
  struct text text = {0};
  while (length > 0 && chars[length - 1] == ' ') length--;
  while (length > 0 && *chars == ' ') chars++, length--;
  memcpy(text.c, chars, length < SCR_MAX_FILENAME ? length : SCR_MAX_FILENAME);
  return text;
}

static int to_fortran(int code, const char *text, char *chars, int length) {
  size_t bytes = strlen(text);
  memset(chars, ' ', length);
  if (bytes > (size_t)length) {
    dropin_fail("\"%s\" does not fit in %d characters; declare SCR_MAX_FILENAME of them", text, length);
    return SCR_FAILURE;
  }
  memcpy(chars, text, bytes);
  return code;
}

void scr_init_(int *error) { *error = SCR_Init(); }
void scr_finalize_(int *error) { *error = SCR_Finalize(); }
void scr_need_checkpoint_(int *flag, int *error) { *error = SCR_Need_checkpoint(flag); }
void scr_should_exit_(int *flag, int *error) { *error = SCR_Should_exit(flag); }
void scr_start_checkpoint_(int *error) { *error = SCR_Start_checkpoint(); }
void scr_complete_checkpoint_(const int *valid, int *error) { *error = SCR_Complete_checkpoint(*valid); }
void scr_complete_output_(const int *valid, int *error) { *error = SCR_Complete_output(*valid); }
void scr_complete_restart_(const int *valid, int *error) { *error = SCR_Complete_restart(*valid); }
void scr_current_(const char *name, int *error, int length) { *error = SCR_Current(from_fortran(name, length).c); }
void scr_drop_(const char *name, int *error, int length) { *error = SCR_Drop(from_fortran(name, length).c); }
void scr_delete_(const char *name, int *error, int length) { *error = SCR_Delete(from_fortran(name, length).c); }
void scr_get_version_(char *version, int *error, int length) {
  *error = to_fortran(SCR_SUCCESS, SCR_Get_version(), version, length);
}

void scr_start_output_(const char *name, const int *flags, int *error, int length) {
  *error = SCR_Start_output(from_fortran(name, length).c, *flags);
}

void scr_config_(const char *line, char *value, int *error, int line_length, int value_length) {
  char *found = (char *)SCR_Config(from_fortran(line, line_length).c);
  *error = to_fortran(SCR_SUCCESS, found ? found : "", value, value_length);
  free(found);
}

void scr_route_file_(const char *name, char *path, int *error, int name_length, int path_length) {
  struct text routed = {0};
  *error = to_fortran(SCR_Route_file(from_fortran(name, name_length).c, routed.c), routed.c, path, path_length);
}

void scr_have_restart_(int *flag, char *name, int *error, int length) {
  struct text found = {0};
  *error = to_fortran(SCR_Have_restart(flag, found.c), found.c, name, length);
}

void scr_start_restart_(char *name, int *error, int length) {
  struct text found = {0};
  *error = to_fortran(SCR_Start_restart(found.c), found.c, name, length);
}
