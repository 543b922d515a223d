# socket-1: the RESP port refused TLS clients of some host names

- **Found by** a model testing stock clients of 0.6.1, with hosts such as `db_1` and `db2.example.test.`. 0.5.0 served them.
- **Cause.** For half-closes, 0.6.0 gave the RESP port the JDK's TLS engine. It parses the client's server name, and ends the handshake if that has an underscore or a final dot.
- **Fix.** Nodes ignore that extension, because they have one certificate.
- **Cost.** None.
- **Test.** `RespHalfCloseTest.tlsClientMayNameAHostWithAnUnderscoreOrAFinalDot`.
