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

## The rules in detail

These are the cases and constants of the design as built for 0.7.0. [The manual](../../docs/operating/deployment.md) has the outline.

### Run under systemd

The coordinator bootstraps while the `.bootstrap` file exists, and deletes it once the cluster has formed. The unit makes `/etc` read-only, so the cluster
file needs `--data-root /var/lib/shardfence`, or another absolute path that the user can write. Put
[environment variables](../../docs/reference/cli.md#environment) in `/etc/shardfence/NAME.env`, and read the log with `journalctl -u shardfence@NAME`.
The unit restarts a node after every failure, without a limit, so a node that starts before its clock, a mount or its host name is ready comes up later.

The unit removes all capabilities, hides devices and other users' processes, filters system calls and disables core dumps. To make the rest of the file
system read-only too, run `systemctl edit shardfence@` and set `ProtectSystem=strict`, with `ReadWritePaths=` for any data or backup directory outside `/var/lib/shardfence`.

### Sizing

| Resource | Allow |
|---|---|
| Disk | A node's rows should fill at most 80% of it. See [Disk space](../../docs/operating/disk-space.md). |
| Memory | Use ECC memory: [checksums](../../docs/operating/scrub.md#limits) cannot cover every moment. The heap (at most 2 GiB; override with `SHARDFENCE_NODE_OPTS=-Xmx...`), and outside it up to 256 MiB of network queues and the [store's budget](../../docs/internals/storage.md#memory), by default up to half of the machine's memory. |
| File descriptors | 65,536, as the systemd unit sets. A node needs 1,024, and 16 for each other node. It keeps a quarter of its limit for table files and an eighth for other files, and refuses further clients once its sockets take half. |

A node needs Linux on x86-64 or AArch64 (the tests run only on x86-64), and works in any locale. It loads its epoll and TLS libraries from `lib/native`, so
the temporary directory may be `noexec`. Without epoll it exits with code 2, because the promise on [abandoned writes](../../docs/concepts/guarantees.md#abandoned-writes) needs it.

The RocksDB library is extracted once, to `$XDG_CACHE_HOME/shardfence` (by default `~/.cache/shardfence`), or to the
data directory if that is not writable or is `noexec`.
