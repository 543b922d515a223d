package io.shardfence.coordinator.state;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_INVALID;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_REJECTED;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.StateScript;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.AddShardsCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.DailyWindows;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.UpdateTopology;
import org.junit.jupiter.api.Test;

class CommandActionsTest {
    private static final Command RESHARD = Commands.createReshard("job", "0%..50%", 2).toBuilder()
            .setInvocation(7)
            .build();

    private final StateScript script = new StateScript(4, 4);

    @Test
    void jobForAnAbsentShardKeepsItsOutcomeOnceTheShardExists() {
        assertThat(script.runForStatus(RESHARD)).isEqualTo(OUTCOME_STATUS_REJECTED);
        addActiveShard();
        script.restoreFromCheckpoint();

        assertThat(script.runForStatus(RESHARD)).isEqualTo(OUTCOME_STATUS_REJECTED);
        assertThat(script.runForStatus(RESHARD.toBuilder().setInvocation(8).build()))
                .isEqualTo(OUTCOME_STATUS_REJECTED);
        assertThat(script.state.getActiveJobs()).isEmpty();
    }

    @Test
    void invalidCallInTheLogOfVersion050HasNoEffectButItsIdStaysFree() {
        CoordinatorAction.Builder logged =
                CoordinatorAction.newBuilder().setBeginJob(RESHARD).setInvalidIsFinal(true);
        assertThat(script.applyAction(logged).reply().getOutcome().getStatus()).isEqualTo(OUTCOME_STATUS_INVALID);
        addActiveShard();
        script.restoreFromCheckpoint();

        assertThat(script.applyAction(logged).reply().getOutcome().getStatus()).isEqualTo(OUTCOME_STATUS_INVALID);
        assertThat(script.state.getActiveJobs()).isEmpty();
        assertThat(script.applyAction(logged.setBeginJob(RESHARD.toBuilder().setInvocation(8)))
                        .reply()
                        .getOutcome()
                        .getStatus())
                .isEqualTo(OUTCOME_STATUS_OK);
    }

    @Test
    void delayedAttemptInTheLogOfVersion020KeepsItsEffect() {
        CoordinatorAction.Builder logged = CoordinatorAction.newBuilder().setBeginJob(RESHARD);
        script.applyAction(logged);
        addActiveShard();

        assertThat(script.applyAction(logged).accepted()).isTrue();
    }

    @Test
    void windowsAndTimeZoneChangeIndependently() {
        script.runCommand(createScheduleUpdate(
                        "both",
                        DailyWindows.newBuilder().addWindows("01:00-02:00").setTimeZone("Asia/Tokyo"))
                .build());

        script.runCommand(
                createScheduleUpdate("windows", DailyWindows.newBuilder().addWindows("03:00-04:00"))
                        .build());
        assertThat(script.state.getSettings().getSchedule().getTimeZone()).isEqualTo("Asia/Tokyo");
        script.runCommand(createScheduleUpdate("zone", DailyWindows.newBuilder().setTimeZone("UTC"))
                .setKeepWindows(true)
                .build());

        assertThat(script.state.getSettings().getSchedule())
                .isEqualTo(DailyWindows.newBuilder()
                        .addWindows("03:00-04:00")
                        .setTimeZone("UTC")
                        .build());
    }

    private static Command.Builder createScheduleUpdate(String id, DailyWindows.Builder schedule) {
        return Commands.createSettingsUpdate(id, Settings.newBuilder().setSchedule(schedule)).toBuilder();
    }

    private void addActiveShard() {
        script.runCommand(Command.newBuilder()
                .setId("add")
                .setAddShards(AddShardsCommand.newBuilder().setCount(1))
                .build());
        script.applyAction(CoordinatorAction.newBuilder()
                .setUpdateTopology(UpdateTopology.newBuilder()
                        .setExpectedVersion(script.state.getTopology().getVersion())
                        .addShards(script.state.getTopology().getShards(2).toBuilder()
                                .setStatus(ShardStatus.SHARD_STATUS_ACTIVE))));
    }
}
