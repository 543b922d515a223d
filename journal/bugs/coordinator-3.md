# coordinator-3: ids were corrupted under a locale that is not installed

**Found by** a model testing the coordinator.

**How it showed.** `abort größe-ändern` said `not_found`, and the job committed. Two Chinese ids became one.

**Cause.** The launcher replaced only the locales named `C` and `POSIX`. If `setlocale` fails for any category, the JVM uses ASCII and decodes other bytes as U+FFFD.

**Fix.** The launcher asks `locale charmap`, and sets `C.UTF-8` if that is ASCII or an error. An argument with U+FFFD is invalid, which also covers Latin-1 bytes under UTF-8.

**Cost.** One more process for each command. An id or key that really has U+FFFD needs HTTP or `--key-base64`.

**Test.** `LocaleTest`.
