/* Lets a program with outputs be built against releases up to 0.4 too, where an output's path was its name. */
#include <kedge.h>
#include <stdio.h>

#ifndef kedge_protect_output
#define kedge_output_path(k, name, path, size) (snprintf(path, size, "%s", name), kedge_protect_output(k, name))
#endif
