# field-8: `credentials reload` accepted a node certificate that every peer refuses

**Found by** a model following the manual with a company's CA, which issued `O=Example, CN=shardfence-node`. The reload exited 0, open connections stayed, and a restarted node never rejoined.

**Cause.** Peers require the exact subject, but the reload's test handshake checked only the key and the issuer.

**Fix.** `ListenerSecurity` checks the subject of a node's own certificate with the predicate that peers use, so both a reload and a start refuse it, and name both subjects.
Comparing only the common name was rejected: it would make more of a CA's certificates count as nodes, and a peer of 0.7.0 would still refuse them.
The check first stood in the constructor of `TlsContexts`, where it kept `RefusalTest` from showing that peers refuse such a node.

**Test.** `NodeSubjectTest`.
