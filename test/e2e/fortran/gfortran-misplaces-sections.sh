#!/bin/bash
# A model names a section of a pointer to a component, and a section of a character(:) array in a derived type. gfortran 12 and 16 pass both at the wrong address.
# Right (promise 3): the saved values are those that the model held, if need be once it has followed a refusal's advice.
. "$(dirname "$0")/../../lib/lib.sh" local
build gfortran-misplaces-sections.f90
cluster up --nodes 2 --racks 2
on ./model >log 2>&1 || no_setup "$(cat log)"
cat log
[ "$(sed -n 's/^held//p' log)" = "$(sed -n 's/^saved//p' log)" ] && right "both sections were saved"
wrong "other values were saved, with no error"
