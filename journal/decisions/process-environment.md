# What a node assumes of its process

Version 0.3.0 failed in three ordinary environments. Options without numbers were compared by reasoning.

## Locale

Under `de_DE` a server exited 0.6 s after it listened: `For input string: "1798,000000"`. The JVM calls `setlocale`, and RocksDB formats its statistics with
the C library. The log also recognized a full disk by the English text of `ENOSPC`.

| Option | Verdict |
|---|---|
| Force `LC_ALL=C.UTF-8` in the launcher | Misses nodes that `LocalCluster` starts from another JVM, and changes the encoding of paths. |
| Level sizes from `getColumnFamilyMetaData` | Copies the keys of every table file, four times a second. |
| **Read only the leading digits** | Chosen. The value is an integer, and `%f` groups no digits. |
| Recognize a full disk by its free bytes | Misses quotas and inodes, and races with an unlink. |
| **Retry every write error that has no exception class** | Chosen. The JDK exposes no errno. `EIO` on a write now blocks the log instead of ending the node, and a blocked log counts as a hung disk. A failed sync is still fatal. |

## Native libraries

With a `noexec` temporary directory Netty could not load epoll, and the router fell back to NIO, which does not report a close behind unread input. That undid
269 of 320 acknowledged writes. On AArch64 no library shipped at all.

| Option | Verdict |
|---|---|
| Read all input under NIO before starting a command | Unbounded memory. |
| Extract into the data directory | It may be `noexec` too, and a node must restart on a full disk. |
| **Ship the libraries unpacked** | Chosen. The installation is executable, because the launcher runs from it. A node without epoll exits with code 2. |

With extraction made impossible and a paused but otherwise idle router, version 0.3.0 undid 12 of 320 writes, and the unpacked libraries none.
Clients keep the NIO fallback, since they detect no closes. The AArch64 libraries have not been run.

## File descriptors

With a limit of 4,096 and 4,200 idle RESP clients, the server exited at its next log segment. Retrying each `open` would have kept it alive but blocked, and RocksDB
opens files too. So the limit is divided in advance (`DescriptorLimits`).

A fixed share for each port was the first idea. It would have cut Java clients from 20,000 to 8,192 at the recommended limit, and 400 servers that reconnect at once would
have evicted each other's handshakes. Instead all sockets share one budget, and only connections that no listener has admitted are evicted. With 4,200 idle
connections on each of the three ports, 300 of 300 writes of 1 MB succeeded.

## Refused Java clients

A client sends operations right behind its hello, so a closed connection left its writes `UNKNOWN`. Reporting them as unsent in the client would not help released clients.
So the node answers a client of another version, or one past the limit, with a refusal for each operation. A client of version 0.3.0 then gets `INVALID`, and logs both
versions. Its first write still ended `UNKNOWN` in a trial, because a cold attempt timed out after 200 ms. Newer clients count such a late refusal.

## Ports

`local up` assumed that ephemeral ports begin at 32768. It now reads the machine's range.
