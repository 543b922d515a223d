# archive-8: an unusual header of a hosts file became a server

- **Found by** a model testing `init`, with `instance az`, `PrivateIpAddress AvailabilityZone` and `Server list`.
- **Cause.** The fix of misc-3 knew a header only if both columns were in its lists, and took anything else for a host.
- **Fix.** Without a known header, the first line is an error if either field consists of words that occur in titles, or if it alone has no digit or dot, which needs no list.
  Underlines are skipped, swapped columns are refused, and a final dot is no second host.
- **What remains.** An unknown title above hosts that have no digit or dot looks like one of them.
- **Cost.** A file that begins with a host such as `gateway`, before `db1` and `db2`, needs the header `host`. The error says so.
- **Tests.** `InitCommandTest`.
