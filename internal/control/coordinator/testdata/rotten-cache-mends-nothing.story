# The store's file of the newest durable checkpoint rots, and so does its cache. The checkpoint is lost, as if there were no cache.
rule 9
agents A a b c
launch
save 1 durable
tasks 5m
for 2 4 save $
cache 1 a rotten
rot 1
tasks 10s
kedge verify 1
events lost
> 1
