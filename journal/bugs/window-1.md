# window-1: a drain beside several hot chunks took over three times as long

- **Found by** a model that tested an unreleased fix of [credit-1](credit-1.md), without any fault.
- **How it showed.** Under `--server-rate` 2 MB/s, beside eight inserters of 0.5 MB/s, a drain of 8 MB had not ended after 190 s. It takes 62 to 82 s in 0.6.0.
- **Cause.** A scan that waited for another slowed no write, so each further hot chunk multiplied the duration.
- **Fix.** That fix was undone, after a repair of it had failed. credit-1 is open again, and its page has the figures.
- **Test.** `HotChunksDrainTest` simulates that load for 10 s. The acknowledged inserts must not exceed what the server may send, plus the 1 MiB by which each chunk may grow freely: 28 MB.
  Over six seeds they were 34 to 37 MB with the preemption (fd122f85), and 15 to 20 MB without it.
- **Why not the whole drain.** It shows the bug too, but simulating it takes 20 s. Without the preemption it committed within 45 s, after 132 MB of inserts. With it, 6 of 8 chunks were copied after 100 s and 389 MB.
- **Wrong guess.** That only real processes show it.
