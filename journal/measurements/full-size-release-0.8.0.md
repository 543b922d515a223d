# The main job at full size, in the release of 0.8.0

## Question

Does the release keep every promise with 400 servers, 4,000 shards, 1.8 million chunks, 60,000 writes a second, 250 moves at once and a leader fault every 3 s, when some chunks are full and move?
Does a restore at that size return every row? Did [the fix of RESP's connection proofs](../bugs/resp-at-full-size.md) end the failed operations of [the last run](full-size-0.8.0.md)?

That run had no full chunks, and did not compare the restored rows. One machine carries a thirtieth of the load, and has neither a network nor zones that lose power. The RESP failures appeared only at this size.
