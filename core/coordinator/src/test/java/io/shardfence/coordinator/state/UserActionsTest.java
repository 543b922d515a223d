package io.shardfence.coordinator.state;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_NOT_FOUND;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_REJECTED;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.StateScript;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.TopologyDeltas;
import io.shardfence.protocol.Users;
import io.shardfence.protocol.wire.AddUserCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CoordinatorHeartbeat;
import io.shardfence.protocol.wire.Decision;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.RemoveUserCommand;
import io.shardfence.protocol.wire.RotateUserCommand;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.protocol.wire.TopologyDelta;
import io.shardfence.protocol.wire.UserPassword;
import io.shardfence.protocol.wire.UserRole;
import java.util.List;
import org.junit.jupiter.api.Test;

class UserActionsTest {
    private static final long LEADERSHIP_ID = 77;

    private final StateScript script = new StateScript(4, 4);
    private int commandCount;

    @Test
    void rotationShortensEarlierGracesAndNeverExtendsThem() {
        addUser("ada", UserRole.USER_ROLE_WRITER);
        script.wallTimeUs = 10_000_000;
        rotateUser("ada", 1_000);
        script.wallTimeUs = 10_500_000;
        rotateUser("ada", 60_000);
        assertThat(listExpiries()).containsExactly(11_000_000L, 70_500_000L, 0L);

        script.wallTimeUs = 20_000_000;
        rotateUser("ada", 2_000);
        assertThat(listExpiries()).containsExactly(22_000_000L, 22_000_000L, 0L);

        rotateUser("ada", 0);
        script.restoreFromCheckpoint();
        assertThat(listExpiries()).containsExactly(0L);
    }

    @Test
    void tooManyValidPasswordsAreRejectedInsteadOfDropped() {
        addUser("ada", UserRole.USER_ROLE_WRITER);
        for (int count = 1; count < UserActions.MAX_PASSWORD_COUNT; count++) {
            assertThat(rotateUser("ada", 60_000)).isEqualTo(OUTCOME_STATUS_OK);
        }

        assertThat(rotateUser("ada", 60_000)).isEqualTo(OUTCOME_STATUS_REJECTED);
        assertThat(listExpiries()).hasSize(UserActions.MAX_PASSWORD_COUNT);
        assertThat(rotateUser("ada", 0)).isEqualTo(OUTCOME_STATUS_OK);
    }

    @Test
    void lastAdminStays() {
        assertThat(removeUser(Users.OPERATOR_TOKEN)).isEqualTo(OUTCOME_STATUS_REJECTED);
        addUser("ada", UserRole.USER_ROLE_ADMIN);
        assertThat(removeUser(Users.OPERATOR_TOKEN)).isEqualTo(OUTCOME_STATUS_OK);
        assertThat(removeUser(Users.OPERATOR_TOKEN)).isEqualTo(OUTCOME_STATUS_NOT_FOUND);
        assertThat(removeUser("ada")).isEqualTo(OUTCOME_STATUS_REJECTED);
    }

    @Test
    void serverRefusesTheTopologyOfCoordinatorsThatHaveLostARemoval() {
        script.state.decisions.beginEntry(10, script.term, LEADERSHIP_ID);
        addUser("bob", UserRole.USER_ROLE_WRITER);
        Topology beforeRemoval = script.state.getTopology();
        List<Decision> decisions = script.state.decisions.listDecisions(beforeRemoval.getPlacementDecision());
        script.state.decisions.beginEntry(11, script.term, LEADERSHIP_ID);
        removeUser("bob");
        Topology afterRemoval = script.state.getTopology();

        CoordinatorHeartbeat rolledBack = CoordinatorHeartbeat.newBuilder()
                .setTopology(beforeRemoval.toBuilder().setVersion(afterRemoval.getVersion() + 1))
                .addAllDecisions(decisions)
                .build();
        assertThat(Topologies.canReplace(rolledBack, afterRemoval)).isFalse();
        CoordinatorHeartbeat current = CoordinatorHeartbeat.newBuilder()
                .setTopology(afterRemoval)
                .addAllDecisions(script.state.decisions.listDecisions(beforeRemoval.getPlacementDecision()))
                .build();
        assertThat(Topologies.canReplace(current, beforeRemoval)).isTrue();
    }

    @Test
    void deltaCarriesTheUsersOnlyIfTheyHaveChanged() {
        Topology empty =
                script.state.getTopology().toBuilder().setLeadershipId(1).build();
        addUser("ada", UserRole.USER_ROLE_WRITER);
        Topology added = empty.toBuilder()
                .setUserTable(script.state.getTopology().getUserTable())
                .build();
        Topology later = added.toBuilder().setVersion(added.getVersion() + 1).build();

        assertThat(TopologyDeltas.createDelta(empty, added)
                        .orElseThrow()
                        .getChanges()
                        .hasUserTable())
                .isTrue();
        TopologyDelta delta = TopologyDeltas.createDelta(added, later).orElseThrow();
        assertThat(delta.getChanges().hasUserTable()).isFalse();
        assertThat(TopologyDeltas.applyDeltas(added, List.of(delta))).isEqualTo(later);
    }

    private void addUser(String name, UserRole role) {
        Command.Builder command = beginCommand()
                .setAddUser(AddUserCommand.newBuilder().setName(name).setRole(role));
        assertThat(script.runForStatus(
                        Users.setPassword(command, command.getId()).build()))
                .isEqualTo(OUTCOME_STATUS_OK);
    }

    private OutcomeStatus rotateUser(String name, long graceMs) {
        Command.Builder command = beginCommand()
                .setRotateUser(RotateUserCommand.newBuilder().setName(name).setGraceMs(graceMs));
        return script.runForStatus(Users.setPassword(command, command.getId()).build());
    }

    private OutcomeStatus removeUser(String name) {
        return script.runForStatus(beginCommand()
                .setRemoveUser(RemoveUserCommand.newBuilder().setName(name))
                .build());
    }

    private Command.Builder beginCommand() {
        return Command.newBuilder().setId("command-" + commandCount++);
    }

    private List<Long> listExpiries() {
        return script.state.getTopology().getUserTable().getUsers(0).getPasswordsList().stream()
                .map(UserPassword::getExpiryTimeUs)
                .toList();
    }
}
