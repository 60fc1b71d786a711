#include "c/internal.h"

const char *store_of(kedge_t *k) { return k->store; }
