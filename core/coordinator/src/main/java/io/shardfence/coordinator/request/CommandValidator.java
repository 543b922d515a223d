package io.shardfence.coordinator.request;

import io.shardfence.coordinator.context.DailySchedule;
import io.shardfence.coordinator.state.NodeChanges;
import io.shardfence.coordinator.state.PositionRange;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Users;
import io.shardfence.protocol.wire.AbandonMode;
import io.shardfence.protocol.wire.AddUserCommand;
import io.shardfence.protocol.wire.BackupEvent;
import io.shardfence.protocol.wire.ChangeNodeCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.DailyWindows;
import io.shardfence.protocol.wire.KnownRepository;
import io.shardfence.protocol.wire.LocalCommandRecord;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.ReshardCommand;
import io.shardfence.protocol.wire.RestoreStage;
import io.shardfence.protocol.wire.Settings;
import io.shardfence.protocol.wire.StartCommand;
import io.shardfence.protocol.wire.UpdateJobCommand;
import io.shardfence.protocol.wire.UserRole;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Checks whatever can be checked of a command without the cluster's state. */
final class CommandValidator {
    static final int MAX_NAME_LENGTH = 128;
    private static final int MAX_TEXT_LENGTH = 1024;
    private static final int MAX_COMMAND_BYTES = 256 << 10;
    private static final int MAX_WINDOW_COUNT = 48;
    private static final int MAX_CHANGED_NODE_COUNT = 1_000;
    private static final int MAX_PORT = 65_535;
    private static final long MAX_STOP_GRACE_MS = 1_000;
    private static final long MIN_REPAIR_TIMEOUT_MS = 1_000;
    private static final long MAX_MAINTENANCE_MS = 7 * 86_400_000L;
    private static final long MAX_GRACE_MS = 366 * 86_400_000L;
    private static final Pattern SHA256 = Pattern.compile("[0-9a-f]{64}");
    private static final Pattern NODE_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");
    private static final Pattern HOST = Pattern.compile("[A-Za-z0-9._:%-]{1,253}");

    private final Problems problems;

    CommandValidator(Problems problems) {
        this.problems = problems;
    }

    void checkCommand(Command command) {
        checkName("id", command.getId());
        checkText("caller", command.getCaller());
        checkArguments(command);
    }

    void checkArguments(Command command) {
        problems.checkRange("the size of the command in bytes", command.getSerializedSize(), 0, MAX_COMMAND_BYTES);
        switch (command.getKindCase()) {
            case STOP -> {
                checkOptionalName("hold", command.getStop().getHold());
                checkText("reason", command.getStop().getReason());
                if (command.getStop().hasReleaseAfterMs()) {
                    problems.checkRange("release_after_ms", command.getStop().getReleaseAfterMs(), 1, Long.MAX_VALUE);
                }
            }
            case START -> checkStart(command.getStart());
            case RESHARD -> checkReshard(command.getReshard());
            case DRAIN -> {
                checkShard("shard", command.getDrain().getShard());
                checkRate(command.getDrain().getBytesPerSecond());
                checkLatencyBudget(command.getDrain().getLatencyBudgetUs());
            }
            case ABORT -> checkName("job", command.getAbort().getJob());
            case UPDATE_JOB -> checkJobUpdate(command.getUpdateJob());
            case UPDATE_SETTINGS -> {
                checkSettings(command.getUpdateSettings());
                DailyWindows schedule = command.getUpdateSettings().getSchedule();
                problems.checkCondition(
                        !command.getKeepWindows()
                                || (schedule.getWindowsCount() == 0
                                        && !schedule.getTimeZone().isEmpty()),
                        "a schedule needs windows, time_zone or both");
            }
            case REMOVE_RULE -> checkName("rule", command.getRemoveRule().getRule());
            case CHANGE_NODE -> checkNodeChange(command.getChangeNode());
            case RECORD_BACKUP -> {
                checkName("backup", command.getRecordBackup().getBackup());
                checkRepository(command.getRecordBackup().getRepository());
                problems.checkCondition(command.getRecordBackup().getEventValue() > 0, "event is required");
                problems.checkCondition(
                        command.getRecordBackup().getEvent() != BackupEvent.UNRECOGNIZED, "event is unknown");
                problems.checkRange("time_us", command.getRecordBackup().getTimeUs(), 0, Long.MAX_VALUE);
            }
            case BEGIN_REPOSITORY_JOB ->
                new RepositoryJobValidator(this, problems).checkJob(command.getBeginRepositoryJob());
            case SET_BACKUP_SCHEDULE ->
                new RepositoryJobValidator(this, problems).checkSchedule(command.getSetBackupSchedule());
            case MAINTENANCE -> {
                checkName("node", command.getMaintenance().getNode());
                problems.checkRange("duration_ms", command.getMaintenance().getDurationMs(), 0, MAX_MAINTENANCE_MS);
            }
            case DOMAIN_MAINTENANCE -> {
                checkDomain(
                        command.getDomainMaintenance().getZone(),
                        command.getDomainMaintenance().getHost());
                problems.checkRange(
                        "duration_ms", command.getDomainMaintenance().getDurationMs(), 0, MAX_MAINTENANCE_MS);
            }
            case LOST_NODES -> command.getLostNodes().getNodesList().forEach(name -> checkName("nodes", name));
            case RESTORE_VOLUMES ->
                problems.checkCondition(
                        command.getRestoreVolumes().getUnmarked()
                                || !command.getRestoreVolumes().getAcceptDataLoss(),
                        "accept_data_loss needs unmarked");
            case START_SCRUB, APPROVE_REPAIR, FINALIZE_UPGRADE, RESUME_HISTORY -> {}
            case ACCEPT_LOSS -> {
                problems.checkCondition(command.getAcceptLoss().getRangesCount() > 0, "ranges is required");
                command.getAcceptLoss()
                        .getRangesList()
                        .forEach(range -> problems.checkSyntax(
                                PositionRange.parse(range).isPresent(), "ranges", range, PositionRange.SYNTAX));
            }
            case ADD_SHARDS ->
                problems.checkRange("count", command.getAddShards().getCount(), 1, Limits.MAX_SHARD_COUNT);
            case BEGIN_RESTORE -> {
                checkName("backup", command.getBeginRestore().getBackup());
                checkText("source", command.getBeginRestore().getSource());
                checkRepository(command.getBeginRestore().getRepository());
                problems.checkRange(
                        "skipped_version_count",
                        command.getBeginRestore().getSkippedVersionCount(),
                        0,
                        Integer.MAX_VALUE);
                problems.checkCondition(
                        command.getBeginRestore().getStage() != RestoreStage.UNRECOGNIZED, "stage is unknown");
            }
            case BEGIN_BACKUP_OPERATION ->
                checkText("id", command.getBeginBackupOperation().getId());
            case ABANDON_RESTORE ->
                problems.checkCondition(
                        command.getAbandonRestore().getMode() != AbandonMode.UNRECOGNIZED
                                && command.getAbandonRestore().getMode() != AbandonMode.ABANDON_MODE_UNSPECIFIED,
                        "mode must be serve_loaded_rows, accept_data_loss or discarded");
            case ADD_USER -> checkNewUser(command.getAddUser());
            case ROTATE_USER -> {
                checkUserName(command.getRotateUser().getName());
                problems.checkRange("grace_ms", command.getRotateUser().getGraceMs(), 0, MAX_GRACE_MS);
                checkPasswordHash(command.getRotateUser().getPasswordSha256());
            }
            case REMOVE_USER -> checkUserName(command.getRemoveUser().getName());
            case LOCAL_COMMAND -> {
                LocalCommandRecord record = command.getLocalCommand();
                checkName("name", record.getName());
                checkText("source", record.getSource());
                checkText("destination", record.getDestination());
            }
            case STEP_DOWN, TRUST_DISKS, END_BACKUP_OPERATION, FAILED_LOGINS, RELOAD_CREDENTIALS -> {}
            case FINISH_RESTORE ->
                checkOptionalName("backup", command.getFinishRestore().getBackup());
            case KIND_NOT_SET -> problems.checkCondition(false, "the command has no kind that this version knows");
        }
    }

    /** Names appear in logs and terminals, so they hold no control characters. */
    void checkName(String field, String name) {
        problems.checkCondition(!name.isBlank(), field + " must not be empty");
        problems.checkRange("the length of " + field, name.length(), 1, MAX_NAME_LENGTH);
        problems.checkCondition(
                name.chars().limit(MAX_NAME_LENGTH).noneMatch(Character::isISOControl),
                field + " must not contain control characters");
    }

    private void checkNewUser(AddUserCommand user) {
        checkUserName(user.getName());
        problems.checkCondition(!Users.isReservedName(user.getName()), "the name " + user.getName() + " is reserved");
        problems.checkCondition(
                user.getRoleValue() > 0 && user.getRole() != UserRole.UNRECOGNIZED,
                "role must be admin, operator, monitor, reader or writer");
        checkPasswordHash(user.getPasswordSha256());
    }

    private void checkUserName(String name) {
        problems.checkCondition(Users.isValidName(name), "name must have " + Users.NAME_SYNTAX);
    }

    /** The message omits {@code sha256}, which may be a password by mistake. */
    private void checkPasswordHash(String sha256) {
        problems.checkCondition(
                SHA256.matcher(sha256).matches(), "password_sha256 must be 64 lowercase hexadecimal digits");
        problems.checkCondition(
                !Users.isEmptyPasswordHash(sha256), "password_sha256 must not be the hash of an empty password");
    }

    void checkDomain(String zone, String host) {
        problems.checkCondition(zone.isEmpty() != host.isEmpty(), "exactly one of zone and host is required");
        checkOptionalName("zone", zone);
        checkOptionalName("host", host);
    }

    void checkOptionalName(String field, String name) {
        if (!name.isEmpty()) {
            checkName(field, name);
        }
    }

    void checkText(String field, String text) {
        problems.checkRange("the length of " + field, text.length(), 0, MAX_TEXT_LENGTH);
    }

    private void checkRepository(KnownRepository repository) {
        checkText("repository.location", repository.getLocation());
        checkText("repository.repository_id", repository.getRepositoryId());
    }

    private void checkShard(String field, int shard) {
        problems.checkRange(field, shard, 0, Limits.MAX_SHARD_COUNT - 1);
    }

    private void checkStart(StartCommand start) {
        checkOptionalName("hold", start.getHold());
        checkOptionalName("stop_id", start.getStopId());
        problems.checkCondition(
                start.getHold().isEmpty() || start.getStopId().isEmpty(), "hold and stop_id exclude each other");
        problems.checkCondition(!start.getAll() || start.getStopId().isEmpty(), "all and stop_id exclude each other");
        problems.checkCondition(
                !start.getOnlyOwn()
                        || (start.getHold().isEmpty() && start.getStopId().isEmpty() && !start.getAll()),
                "only_own excludes hold, stop_id and all");
    }

    private void checkReshard(ReshardCommand reshard) {
        problems.checkSyntax(
                PositionRange.parse(reshard.getRange()).isPresent(), "range", reshard.getRange(), PositionRange.SYNTAX);
        problems.checkRange("the number of shards in to", reshard.getToCount(), 1, Limits.MAX_SHARD_COUNT);
        reshard.getToList().stream().limit(Limits.MAX_SHARD_COUNT).forEach(shard -> checkShard("a shard in to", shard));
        checkRate(reshard.getBytesPerSecond());
        checkLatencyBudget(reshard.getLatencyBudgetUs());
    }

    private void checkRate(long bytesPerSecond) {
        problems.checkRange("bytes_per_second", bytesPerSecond, 0, Long.MAX_VALUE);
    }

    private void checkLatencyBudget(long budgetUs) {
        if (budgetUs != 0) {
            problems.checkRange(
                    "latency_budget_us, unless it is 0 for no limit,",
                    budgetUs,
                    Limits.MIN_LATENCY_BUDGET_US,
                    Limits.MAX_LATENCY_BUDGET_US);
        }
    }

    private void checkJobUpdate(UpdateJobCommand update) {
        checkName("job", update.getJob());
        problems.checkCondition(
                update.hasPaused()
                        || update.hasBytesPerSecond()
                        || update.hasMaxConcurrentMoves()
                        || update.hasLatencyBudgetUs(),
                "one of paused, bytes_per_second, max_concurrent_moves and latency_budget_us is required");
        checkRate(update.getBytesPerSecond());
        checkLatencyBudget(update.getLatencyBudgetUs());
        problems.checkRange("max_concurrent_moves", update.getMaxConcurrentMoves(), 0, Limits.MAX_CONCURRENT_MOVES);
    }

    private void checkSettings(Settings settings) {
        problems.checkCondition(!settings.equals(Settings.getDefaultInstance()), "at least one setting is required");
        if (settings.hasMaxConcurrentMoves()) {
            problems.checkRange(
                    "max_concurrent_moves", settings.getMaxConcurrentMoves(), 1, Limits.MAX_CONCURRENT_MOVES);
        }
        if (settings.hasRepairTimeoutMs()) {
            problems.checkRange(
                    "repair_timeout_ms", settings.getRepairTimeoutMs(), MIN_REPAIR_TIMEOUT_MS, Long.MAX_VALUE);
        }
        problems.checkRange("repair_max_lost_percent", settings.getRepairMaxLostPercent(), 0, 100);
        problems.checkRange("stop_grace_ms", settings.getStopGraceMs(), 0, MAX_STOP_GRACE_MS);
        problems.checkRange("server_bytes_per_second", settings.getServerBytesPerSecond(), 0, Long.MAX_VALUE);
        checkLatencyBudget(settings.getLatencyBudgetUs());
        if (settings.getSplitChunkBytes() != 0) {
            problems.checkRange(
                    "split_chunk_bytes, unless it is 0 for no splits,",
                    settings.getSplitChunkBytes(),
                    Limits.MIN_SPLIT_CHUNK_BYTES,
                    Long.MAX_VALUE);
        }
        DailyWindows schedule = settings.getSchedule();
        problems.checkRange("the number of windows", schedule.getWindowsCount(), 0, MAX_WINDOW_COUNT);
        schedule.getWindowsList().stream()
                .limit(MAX_WINDOW_COUNT)
                .forEach(window -> problems.checkSyntax(
                        DailySchedule.isValidWindow(window), "a window", window, DailySchedule.WINDOW_SYNTAX));
        String zone = schedule.getTimeZone();
        problems.checkSyntax(
                zone.isEmpty() || DailySchedule.isValidTimeZone(zone),
                "time_zone",
                zone,
                "a time zone such as UTC or Europe/Berlin");
    }

    void checkNodeChange(ChangeNodeCommand change) {
        problems.checkCondition(
                change.hasNode() || !change.getRemove().isEmpty(), "one of node and remove is required");
        checkOptionalName("remove", change.getRemove());
        checkLatencyBudget(change.getLatencyBudgetUs());
        change.getMoreRemovedList().forEach(name -> checkOptionalName("more_removed", name));
        problems.checkCondition(
                change.getMoreRemovedCount() == 0 || !change.hasNode(), "more_removed needs remove, and excludes node");
        problems.checkCondition(
                change.getMoreNodesCount() == 0 || change.getRemove().isEmpty(),
                "more_nodes needs node, and excludes remove");
        problems.checkCondition(
                change.getMoreNodesCount() + change.getMoreRemovedCount() < MAX_CHANGED_NODE_COUNT,
                "one command changes at most " + MAX_CHANGED_NODE_COUNT + " nodes");
        NodeChanges.listAddedNodes(change).forEach(this::checkAddedNode);
    }

    private void checkAddedNode(NodeInfo node) {
        boolean isServer = node.getRole() == NodeRole.NODE_ROLE_SERVER;
        problems.checkSyntax(
                NODE_NAME.matcher(node.getName()).matches(),
                "name",
                node.getName(),
                "up to 63 letters, digits, dots, underscores and hyphens, beginning with a letter or digit");
        problems.checkCondition(
                isServer || node.getRole() == NodeRole.NODE_ROLE_COORDINATOR, "role must be coordinator or server");
        problems.checkSyntax(
                HOST.matcher(node.getHost()).matches(), "host", node.getHost(), "a host name or an IP address");
        checkOptionalName("zone", node.getZone());
        problems.checkRange("peer_port", node.getPeerPort(), 1, MAX_PORT);
        problems.checkRange("http_port", node.getHttpPort(), 1, MAX_PORT);
        problems.checkRange("resp_port", node.getRespPort(), isServer ? 1 : 0, isServer ? MAX_PORT : 0);
        problems.checkCondition(
                IntStream.of(node.getPeerPort(), node.getHttpPort(), node.getRespPort())
                                .distinct()
                                .count()
                        == 3,
                "peer_port, http_port and resp_port must differ");
    }
}
