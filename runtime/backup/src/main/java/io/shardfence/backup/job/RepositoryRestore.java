package io.shardfence.backup.job;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.api.backup.Failures;
import io.shardfence.api.backup.Restore;
import io.shardfence.api.backup.RestoreSource;
import io.shardfence.api.backup.RowCounter;
import io.shardfence.api.backup.RowLoader;
import io.shardfence.api.backup.RowSource;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.backup.repository.BackupReader;
import io.shardfence.backup.repository.FileCheck;
import io.shardfence.backup.repository.Repository;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.BackupQuery;
import io.shardfence.protocol.wire.KnownRepository;
import io.shardfence.protocol.wire.LoadSlice;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.protocol.wire.WorkProgress;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A backup in a repository, of which every live server loads a share. */
public final class RepositoryRestore implements RestoreSource {
    /** More slices than threads let a fast server take work from a slow one. */
    private static final int SLICES_PER_THREAD = 2;

    private final AdminClient admin;
    private final Repository repository;
    private final BackupManifest manifest;
    private final BackupReader reader;
    private final Duration timeout;
    private final RestorePins pins;
    private final boolean acceptsUnpinned;
    private final KnownRepository knownRepository;
    private final ProgressNotices notices;
    private final RowCounter counter = new RowCounter();

    /** Throws unless all files of the backup exist, so that the cluster is not fenced in vain. */
    public RepositoryRestore(
            AdminClient admin,
            Repository repository,
            BackupManifest manifest,
            Duration timeout,
            boolean acceptsUnpinned,
            Consumer<String> notices)
            throws IOException, InterruptedException {
        this.admin = admin;
        this.repository = repository;
        this.manifest = manifest;
        this.timeout = timeout;
        this.notices = new ProgressNotices(notices);
        FileCheck.checkLayers(repository, manifest.getLayersList());
        reader = new BackupReader(repository, manifest);
        pins = new RestorePins(admin, repository, notices);
        this.acceptsUnpinned = acceptsUnpinned;
        knownRepository = admin.getBriefStatus().getClusterId().equals(repository.getClusterId())
                ? BackupDestination.describeRepository(repository)
                : KnownRepository.getDefaultInstance();
    }

    /** As {@link Restore#restoreBackup}. The backup stays pinned unless the cluster is known not to need it any longer. */
    public Restore.Result restoreBackup(ShardfenceClient client, String id) throws IOException, InterruptedException {
        try {
            Restore.Result result = Restore.restoreBackup(admin, client, this, id);
            pins.deleteUnneededPins();
            return result;
        } catch (AdminException e) {
            // After a retryable failure, the restore may still begin.
            if (e.getOutcome().getStatus() != OutcomeStatus.OUTCOME_STATUS_RETRYABLE) {
                pins.deleteUnneededPins();
            }
            throw e;
        }
    }

    @Override
    public void pinBackup(long restoreId, boolean resuming) {
        pins.pinBackup(manifest, restoreId, resuming, acceptsUnpinned);
    }

    @Override
    public KnownRepository getKnownRepository() {
        return knownRepository;
    }

    @Override
    public String getDigest() {
        return manifest.getBackupId();
    }

    @Override
    public String getLocation() {
        return repository.getAccess().getLocation() + " (backup " + manifest.getBackupId() + ")";
    }

    @Override
    public long getRowCount() {
        return counter.getRowCount();
    }

    public RowCounter getCounter() {
        return counter;
    }

    @Override
    public void compareRows(ShardfenceClient client) throws IOException, InterruptedException {
        RowLoader.compareRows(client, comparer -> reader.readAllRows(counter.countBefore(comparer)));
    }

    @Override
    public void writeMissingRows(ShardfenceClient loader) throws IOException, InterruptedException {
        RowLoader.writeMissingRows(
                loader,
                IntStream.range(0, reader.getPartCount())
                        .<RowSource>mapToObj(
                                part -> consumer -> reader.readSlice(part, 1, counter.countBefore(consumer)))
                        .toList());
    }

    @Override
    public void loadRows(ShardfenceClient loader, long restoreToken) throws InterruptedException {
        Topology topology;
        List<String> downNodes;
        try {
            topology = admin.getTopology();
            downNodes = admin.getStatus().getDownNodesList();
        } catch (AdminException e) {
            throw Failures.createRestoreInterruption(e.getOutcome());
        }
        List<Integer> servers = topology.getNodesList().stream()
                .filter(node -> node.getRole() == NodeRole.NODE_ROLE_SERVER && !downNodes.contains(node.getName()))
                .map(NodeInfo::getId)
                .toList();
        if (servers.isEmpty()) {
            throw Failures.createRetryable("the coordinator hears no server");
        }
        int slotCount = servers.size() * ServerWorkers.THREAD_COUNT;
        LoadSlice.Builder slice = LoadSlice.newBuilder()
                .setRepository(repository.getAccess())
                .setRestoreToken(restoreToken)
                .setSlicesPerPart(reader.getSlicesPerPart(slotCount * SLICES_PER_THREAD));
        int sliceCount = slice.getSlicesPerPart() * reader.getPartCount();
        Map<Integer, RemoteWork> loadsBySlot = new HashMap<>();
        for (int startedCount = 0; startedCount < sliceCount || !loadsBySlot.isEmpty(); ) {
            for (int slot = 0; slot < slotCount; slot++) {
                if (startedCount < sliceCount && !loadsBySlot.containsKey(slot)) {
                    BackupQuery query = BackupQuery.newBuilder()
                            .setBackupId(manifest.getBackupId())
                            .setLoad(slice.setSliceIndex(startedCount++))
                            .build();
                    loadsBySlot.put(
                            slot, new RemoteWork(loader, topology, 0, query, listCandidates(servers, slot), timeout));
                }
            }
            loadsBySlot.values().removeIf(this::pollLoad);
            notices.reportIfDue(startedCount - loadsBySlot.size() + " of " + sliceCount
                    + " slices are loaded, and the servers have read "
                    + ((counter.getByteCount()
                                    + loadsBySlot.values().stream()
                                            .mapToLong(load -> load.poll().getByteCount())
                                            .sum())
                            >> 20)
                    + " MiB");
            Thread.sleep(RemoteWork.POLL_INTERVAL_MS);
        }
    }

    /** Returns whether the load is complete. */
    private boolean pollLoad(RemoteWork load) {
        WorkProgress progress = load.poll();
        if (progress.getComplete()) {
            counter.addRows(progress.getRowCount(), progress.getByteCount());
        }
        return progress.getComplete();
    }

    /** Returns all {@code servers}, that of {@code slot} first, because any may be the only one that reads the repository. */
    static List<Integer> listCandidates(List<Integer> servers, int slot) {
        return IntStream.range(slot, slot + servers.size())
                .mapToObj(index -> servers.get(index % servers.size()))
                .toList();
    }
}
