# load_release N: release 0.N, which is $OLD, saves through kedge_protect. The new calls load that, and then what they saved from it.
load_release() {
  P=${OLD:?} build kinds.f90 old -cpp -DRELEASE="$1"
  build kinds.f90 new -cpp
  K=$OLD/bin/kedge
  cluster up --nodes 2 --racks 2
  on ./old >saved 2>&1 && grep -q '^from 0 .*north sea' saved || no_setup "the old release: $(cat saved)"
  cluster down
  K=$P/bin/kedge
  cluster up --nodes 2 --racks 2
  for step in 5 6; do
    on ./new >loaded 2>&1
    sed "s/^from 0/from $step/" saved | diff - loaded || wrong "step $step did not come back"
  done
  right "every type came back"
}
