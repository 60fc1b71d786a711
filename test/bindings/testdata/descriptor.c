/* Saves an array through this compiler's descriptors, and then through three that differ. */
#include <ISO_Fortran_binding.h>
#include <kedge.h>
#include <stdio.h>

void kedge_field_real8(kedge_t **k, const CFI_cdesc_t *name, const CFI_cdesc_t *array, void *, void *, void *, void *, void *, void *, int *ierr);

int main(void) {
  static double u;
  kedge_t *k;
  if (kedge_open(&k, NULL)) return puts(kedge_error(k)), 1;
  for (int difference = 0, ierr; difference < 4; difference++) {
    CFI_cdesc_t name = {.base_addr = "u", .elem_len = 1, .version = CFI_VERSION, .type = CFI_type_char, .attribute = CFI_attribute_other};
    CFI_cdesc_t array = {.base_addr = &u, .elem_len = sizeof u, .version = CFI_VERSION, .type = CFI_type_double, .attribute = CFI_attribute_other};
    if (difference == 1) name.version = array.version = 20180515;
    if (difference == 2) name.rank = 2; /* the same version, with the fields in other places */
    if (difference == 3) array.rank = -1;
    while (kedge_saving(k, 1, KEDGE_REQUIRED, &ierr)) kedge_field_real8(&k, &name, &array, NULL, NULL, NULL, NULL, NULL, NULL, NULL);
    printf("%d %s\n", ierr, ierr ? kedge_error(k) : "");
  }
  return kedge_close(k);
}
