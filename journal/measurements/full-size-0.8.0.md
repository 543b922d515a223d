# The main job at full size, in 0.8.0

## Question

Do the gains that one machine and the simulator show for [the bottlenecks of 0.7.0](full-size-0.7.0.md) hold with 400 servers, 4,000 shards, 1.8 million chunks, 60,000 writes a second and a leader fault every 3 s? What limits each phase now, and what does a restore cost?

One machine cannot answer that: it carries a thirtieth of that load on as many shards, and has no network. A smaller cluster cannot either, because the costs in question grow with the number of shards and servers.
