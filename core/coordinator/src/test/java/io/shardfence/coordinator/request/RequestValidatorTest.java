package io.shardfence.coordinator.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Users;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.AuditQuery;
import io.shardfence.protocol.wire.BeginRestoreCommand;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.DailyWindows;
import io.shardfence.protocol.wire.HistoryQuery;
import io.shardfence.protocol.wire.MapQuery;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.RecordBackupCommand;
import io.shardfence.protocol.wire.RoutePageQuery;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.protocol.wire.StartCommand;
import io.shardfence.protocol.wire.UpdateJobCommand;
import io.shardfence.protocol.wire.UserRole;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RequestValidatorTest {
    @ParameterizedTest
    @MethodSource("listInvalidRequests")
    void namesTheInvalidField(Map.Entry<String, AdminRequest.Builder> example) {
        assertThat(RequestValidator.findProblem(example.getValue().build())).contains(example.getKey());
    }

    static Stream<Map.Entry<String, AdminRequest.Builder>> listInvalidRequests() {
        NodeInfo server = Specs.createNode(9, NodeRole.NODE_ROLE_SERVER);
        return Stream.of(
                Map.entry("no kind", AdminRequest.newBuilder()),
                Map.entry("timeout_ms", createRequest(Commands.createStop("id")).setTimeoutMs(-1)),
                Map.entry(
                        "no kind",
                        createRequest(Command.newBuilder().setId("id").build())),
                Map.entry(
                        "stage is unknown",
                        createRequest(Command.newBuilder()
                                .setId("id")
                                .setBeginRestore(BeginRestoreCommand.newBuilder()
                                        .setBackup("b")
                                        .setStageValue(77))
                                .build())),
                Map.entry(
                        "event is unknown",
                        createRequest(Command.newBuilder()
                                .setId("id")
                                .setRecordBackup(RecordBackupCommand.newBuilder()
                                        .setBackup("b")
                                        .setEventValue(77))
                                .build())),
                Map.entry("empty password", createUserAddition("")),
                Map.entry("empty password", createUserAddition("\n")),
                Map.entry("id must not be empty", createRequest(Commands.createStop(""))),
                Map.entry("length of id", createRequest(Commands.createStop("x".repeat(129)))),
                Map.entry("hold must not contain control", createRequest(Commands.createStop("id", "a\nb"))),
                Map.entry(
                        "exclude each other",
                        createRequest(Commands.createStart(
                                "id", StartCommand.newBuilder().setHold("a").setStopId("b")))),
                Map.entry("range", createRequest(Commands.createReshard("id", "0..25", 1))),
                Map.entry("shards in to", createRequest(Commands.createReshard("id", "0%..25%"))),
                Map.entry("a shard in to", createRequest(Commands.createReshard("id", "0%..25%", -1))),
                Map.entry("shard must", createRequest(Commands.createDrain("id", -1))),
                Map.entry("job must", createRequest(Commands.createAbort("id", ""))),
                Map.entry(
                        "bytes_per_second",
                        createRequest(Commands.createJobUpdate(
                                "id",
                                UpdateJobCommand.newBuilder().setJob("job").setBytesPerSecond(-1)))),
                Map.entry(
                        "max_concurrent_moves",
                        createRequest(Commands.createSettingsUpdate(
                                "id", Settings.newBuilder().setMaxConcurrentMoves(0)))),
                Map.entry("window", wrapSchedule(DailyWindows.newBuilder().addWindows("25:00-03:00"))),
                Map.entry("window", wrapSchedule(DailyWindows.newBuilder().addWindows("03:00-03:00"))),
                Map.entry("time_zone", wrapSchedule(DailyWindows.newBuilder().setTimeZone("Mars/Olympus"))),
                Map.entry("name", wrapNode(server.toBuilder().setName("../x"))),
                Map.entry("peer_port", wrapNode(server.toBuilder().setPeerPort(70_000))),
                Map.entry("must differ", wrapNode(server.toBuilder().setPeerPort(server.getHttpPort()))),
                Map.entry("only a reshard", AdminRequest.newBuilder().setPlan(Commands.createStop("id"))),
                Map.entry(
                        "cursor",
                        AdminRequest.newBuilder()
                                .setAudit(AuditQuery.newBuilder().setCursor("-1"))),
                Map.entry(
                        "cursor",
                        AdminRequest.newBuilder()
                                .setHistory(HistoryQuery.newBuilder().setCursor("7"))),
                Map.entry(
                        "limit",
                        AdminRequest.newBuilder().setMap(MapQuery.newBuilder().setLimit(-1))),
                Map.entry(
                        "number of chunks",
                        AdminRequest.newBuilder()
                                .setRoutePage(RoutePageQuery.newBuilder().setChunks(ChunkSpace.createRange(5, 5)))));
    }

    private static AdminRequest.Builder createRequest(Command command) {
        return AdminRequest.newBuilder().setCommand(command);
    }

    private static AdminRequest.Builder createUserAddition(String password) {
        Command.Builder command = Command.newBuilder().setId("id");
        command.getAddUserBuilder().setName("ada").setRole(UserRole.USER_ROLE_ADMIN);
        return createRequest(Users.setPassword(command, password).build());
    }

    private static AdminRequest.Builder wrapSchedule(DailyWindows.Builder schedule) {
        return createRequest(
                Commands.createSettingsUpdate("id", Settings.newBuilder().setSchedule(schedule)));
    }

    private static AdminRequest.Builder wrapNode(NodeInfo.Builder node) {
        return createRequest(
                Commands.createNodeChange("id", ChangeNodeCommand.newBuilder().setNode(node)));
    }
}
