# A job of programs/ailing.c on a local cluster, whose node0 to node3 have ranks, and whose node4 and node5 are spares.
need followed
build ailing.c
cluster up --nodes 4 --spares 2
finishes() { touch finish; ends 0; }
