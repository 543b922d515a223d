# Suspicions about the listeners, routers and clients

A model checked each against 0.6.0. The runs were single ones, on a machine with a load of 60 to 150 on 32 cores.

| Suspicion | Verdict | How |
|---|---|---|
| An abandoned write is among a new connection's first commands | Fixed by [clients-5](../bugs/clients-5.md). A close behind a backlog is [wire-2](../bugs/wire-2.md). | Reading; another model's 23,000 rounds under pauses and kills had no wrong read |
| It is delayed on its way to the router | True, and cannot be fixed in RESP: [wire-1](../bugs/wire-1.md). | Running |
| Its close is lost | A write that has started is not attempted or confirmed 1.8 s later, by the router's clock. One that still waits in its connection starts later, so a pipeline can outlast the client's timeout. The router then sees what it sees of a waiting client, as in wire-1. | Reading |
| A stock client's resend is a second write | True, and cannot be fixed: RESP has no request id, so a resent `SET NX` has the bytes of a new one. The manual says so. | Reading |
| Full RESP load overloads cold one-core servers | Reproduced in small, and not fixed. Eight new servers were pinned to two cores, with 64 connections that each kept 256 `SET`s of 1 kB outstanding. In the first 10 s, 1.1% failed as `UNKNOWN` or `UNAVAILABLE`, and a pipeline took up to 5.4 s. In the next 30 s none failed, and the rate rose from 7,400 to 18,900 a second. The build before this session's fixes had 0.7%. That is a lack of CPU while the code is cold, reported as errors. RESP's order of replies cannot be changed. It says nothing about 400 servers. | Running |
| `client.crt` allows every operator command, and one password every row | That is the access that the manual grants. A client can send only data requests, queries, operator requests and relays of the first two, and needs the node certificate to claim a node id. Roles would be a feature. | Reading |
| All nodes share one key, and nothing revokes it | As documented, with the procedure for a new CA. That restarts all nodes, which also ends the connections that outlive a certificate. | Reading |
| A cloned server takes over a `Link` | Reproduced, and fixed: [clone-1](../bugs/clone-1.md). | Running |
| `SCAN` waits beside stalled readers | Reproduced and fixed. Its page of 250 kB queued for memory behind them. It now takes a page of 16 keys, within the bytes that every connection may hold. Beside 600 stalled readers three calls took 0.6, 2.2 and 4.9 s before, and 0.06 s at most after. `RespConnectionTest.scanDoesNotWaitForMemoryThatOtherConnectionsHold` | Running |
| `ClientInput` miscounts retained buffers | Already fixed with [clients-9](../bugs/clients-9.md). | Reading |
| Inline commands ignore the limits before `AUTH` | Already fixed with [clients-1](../bugs/clients-1.md). | Its test |
| The manual gives the read-only token both `GET` only and all queries | The code allows queries, including the two `POST`s that compute a plan. The deployment page is corrected. | Reading |
| A Java client's frame with a million empty operations is parsed before they are counted | True, and fixed: the fields of a frame above 256 KiB are counted first. `FieldCountsTest` | Reading |
| The commands of closed HTTP connections stay pending, up to 4,096 of 256 KiB | True, and fixed: requests above 2 KiB are `retryable` while 8 MiB are pending. `AdminRequestsTest.largeRequestsAreLimitedByTheirBytesAndKeepOutNoStop` | Reading |
| One poll shows only 4,096 ready sockets, and so may miss a close | Netty doubles its array after a full poll, so the two polls before a time is adopted covered about 12,000, which is below the connection limits. A poll now has room for 65,536. There is no test. | Reading |
| Unfinished TLS handshakes on the RESP port delay other clients | With the JDK's engine they could even end the server. Fixed with [drivers-6](../bugs/drivers-6.md). | Running |
