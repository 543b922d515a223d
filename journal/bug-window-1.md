# window-1: a drain beside several hot chunks took over three times as long

- **Found by** a model that tested an unreleased fix of [credit-1](bug-credit-1.md), without any fault.
- **How it showed.** Under `--server-rate` 2 MB/s, beside eight inserters of 0.5 MB/s, a drain of 8 MB had not ended after 190 s. It takes 62 to 82 s in 0.6.0.
- **Cause.** A scan that waited for another slowed no write, so each further hot chunk multiplied the duration.
- **Fix.** That fix was undone, after a repair of it had failed. credit-1 is open again, and its page has the figures.
- **Test.** None. Only real processes showed it reliably, in minutes.
