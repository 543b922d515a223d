# The Java client as one jar

## Problem

An application needed the archive's 126 MB of jars, with RocksDB and the simulator. The POM named a parent that was not installed. With Lettuce's Netty 4.1
first on the class path, the client failed with a `NoSuchMethodError`.

## Options

| Option | Result |
|---|---|
| A second client on RESP or JDK sockets | Not built. It would repeat the routing and the retries, which the simulator verifies. |
| Plain Maven modules | Netty 4.2 still clashes. |
| Relocate every library | Not built. `ByteString`, `Row` and `RowCursor` are in the API that 0.6.2 documented, so those programs would no longer compile. |
| **Relocate all but protobuf and SLF4J** | Chosen: 11.6 MB, of which the generated messages are 4.5, Netty 2.5 and fastutil 2.2. |

The cluster file, the transport and the HTTP routes are shared with the nodes, so they moved to `common/`, and the tools to `runtime/tools`. No package changed.
The jar keeps Netty's epoll library, because only that has `TCP_USER_TIMEOUT`. It omits BoringSSL, and uses the JDK's TLS; what that costs was not measured.
The shade plugin's reduced POM still names the parent, so the flatten plugin rewrites it.

`scripts/test-client` builds a separate project in a temporary repository, and runs it beside Lettuce 6.5.5 in both orders.

## Limits

An application needs a `protobuf-java` at least as new as the client's. `ShardfenceClient` still has the methods that the tools use, which need the role `operator`.
