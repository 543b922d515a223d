# A shard logged an enum value that it did not know

**Found by** a model that read the checks for unknown fields. No release sends such a value yet.

**How it showed.** In the simulator, a directive with `MovePhase` 9000 reached the shard's log. A replica of a later release would obey
that phase, and the others would treat it as none of theirs, so the replicas would diverge.

**Cause.** Protobuf stores an unknown enum value in its field, and not among the unknown fields. Each enum of a client's request had its own
check, but those of the nodes' messages had none.

**Fix.** `UnknownFields.findField` reports enum values at any depth, so a request with one is refused, and a shard's leader does not propose
the entry. Dropping the value would be wrong: the default phase is `COPY`, which ends a freeze.

**Cost.** One reflective read for each enum field of a checked message. It was not measured.

**Tests.** `UnknownFieldTest.directiveWithAnUnknownPhaseIsNotLogged` and `UnknownFieldsTest.nestedEnumValueIsFoundAndKept`.
