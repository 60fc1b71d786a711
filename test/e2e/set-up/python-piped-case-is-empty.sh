#!/bin/bash
# A Python model loads its case by path, and its script fills in a template: model.py <(sed ... case.in). It has no set-up, and there is no fault.
# Wrong: Kedge's wrapped loader reads the pipe to sum it, so Python gets an empty module. The model runs with its defaults, with status 0.
# Right: the model gets its case, as without Kedge. With CONTROL=1 the case is a plain file.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.py <<'PY'
import importlib.machinery, importlib.util, sys, kedge
spec = importlib.util.spec_from_loader("case", importlib.machinery.SourceFileLoader("case", sys.argv[1]))
case = importlib.util.module_from_spec(spec)
spec.loader.exec_module(case)
with kedge.Client("job") as k:
    with k.load() as saved: pass
    print("co2", getattr(case, "CO2", 280), flush=True)
    k.save(1, {"x": 0}, required=True)
PY
echo 'CO2 = @CO2@' >case.in
run --ranks 1 -- bash -c 'if [ -n "$CONTROL" ]; then sed s/@CO2@/560/ case.in >case.py; python3 ../model.py case.py; else python3 ../model.py <(sed s/@CO2@/560/ case.in); fi' >../log 2>&1; status=$?
cat ../log
grep -q '^co2' ../log || no_setup "no result"
grep -q '^co2 560' ../log || wrong "status $status, and the model ran with $(grep '^co2' ../log)"
right "the model has its case"
