/* Appended files whose lengths are part of each checkpoint. Each item of `outputs`
 * has a region of the same name, which holds the length. */
#ifndef KEDGE_OUTPUT_H
#define KEDGE_OUTPUT_H

#include "internal.h"

#pragma GCC visibility push(hidden)
int kdg_protect_output(kedge_t *k, struct items *outputs, const char *path);
int kdg_measure_outputs(kedge_t *k, const struct items *outputs);
int kdg_cut_outputs(kedge_t *k, const struct items *outputs);
#pragma GCC visibility pop

#endif
