/* Flushes the buffers of other languages than the one that calls Kedge. Their libraries are used only if the program has loaded them. */
#include "private.h"

#include <dlfcn.h>
#include <link.h>

/* A program that lacks these has no library that a weak symbol would miss. */
#pragma weak dlopen
#pragma weak dlsym
#pragma weak dlclose

#define GNU_COUT "_ZSt4cout"
#define GNU_FLUSH_OSTREAM "_ZNSo5flushEv"
#define GNU_FLUSH_UNIT "_gfortran_flush_i4"

extern void *gnu_cout __asm__(GNU_COUT) __attribute__((weak));
extern void gnu_flush_ostream(void **stream) __asm__(GNU_FLUSH_OSTREAM) __attribute__((weak));
extern void gnu_flush_unit(const int32_t *unit) __asm__(GNU_FLUSH_UNIT) __attribute__((weak));
extern void gnu_write_unit(void) __asm__("_gfortran_st_write") __attribute__((weak));
extern void *flang_begin_flush(int unit, const char *source, int line) __asm__("_FortranAioBeginFlush") __attribute__((weak));
extern void flang_catch(void *statement, bool iostat, bool err, bool end, bool eor, bool iomsg) __asm__("_FortranAioEnableHandlers") __attribute__((weak));
extern int flang_end(void *statement) __asm__("_FortranAioEndIoStatement") __attribute__((weak));
extern int python_is_running(void) __asm__("Py_IsInitialized") __attribute__((weak));

static const int32_t PRINTING_UNIT = 6;

/* A stream's first word is 0 until it has been constructed. */
static void flush_cout(void (*flush)(void **), void **cout) {
  if (flush && cout && *cout) flush(cout);
}

static int list_gnu_library(struct dl_phdr_info *library, size_t size, void *names) {
  if (strstr(library->dlpi_name, "/libgfortran") || (!&gnu_cout && strstr(library->dlpi_name, "/libstdc++"))) kdg_add(names, library->dlpi_name);
  return (void)size, 0;
}

/* With no unit, gfortran flushes them all. A library that was loaded later, as Python's extensions are, has to be asked by name. */
static void flush_gnu(const int32_t *unit) {
  struct items names = {0};
  if (gnu_flush_unit) gnu_flush_unit(unit);
  if (unit) flush_cout(gnu_flush_ostream, &gnu_cout);
  if (dlopen && dlsym && dlclose) dl_iterate_phdr(list_gnu_library, &names);
  for (size_t i = 0; i < names.count; i++) {
    void *library = dlopen(names.at[i].name, RTLD_LAZY | RTLD_NOLOAD);
    if (!library) continue;
    void (*flush)(const int32_t *) = dlsym(library, GNU_FLUSH_UNIT);
    if (flush) flush(unit);
    if (unit) flush_cout(dlsym(library, GNU_FLUSH_OSTREAM), dlsym(library, GNU_COUT));
    dlclose(library);
  }
  kdg_free_items(&names);
}

void kdg_flush_other_units(void) { flush_gnu(NULL); }

void kdg_flush_other_printers(void) {
  flush_gnu(&PRINTING_UNIT);
  if (!flang_begin_flush || !flang_catch || !flang_end) return;
  void *statement = flang_begin_flush(PRINTING_UNIT, __FILE__, __LINE__);
  flang_catch(statement, true, false, false, false, false);
  flang_end(statement);
}

bool kdg_has_printer_out_of_reach(void) { return (gnu_write_unit && !gnu_flush_unit) || (python_is_running && python_is_running()); }
