# The store's file of the newest durable checkpoint rots after its copies have left the nodes.
# A node that caches it writes the file again.
rule 9
agents A a b c
launch
save 1 durable
tasks 5m
for 2 4 save $
holders 1
> none
cache 1 a
rot 1
tasks 10s
start-kedge verify 1
await damage
pass 1m
events lost
> none
kedge rollback 1
launch
> restored 1
