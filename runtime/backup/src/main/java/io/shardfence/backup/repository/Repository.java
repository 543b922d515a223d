package io.shardfence.backup.repository;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.shardfence.api.admin.AdminException;
import io.shardfence.api.backup.Failures;
import io.shardfence.backup.store.ObjectStore;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.env.TokenBucket;
import io.shardfence.protocol.wire.BlobReference;
import io.shardfence.protocol.wire.RepositoryAccess;
import io.shardfence.protocol.wire.RepositoryHeader;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Reads and writes the messages in a backup repository. Damage is an {@link AdminException} that names the file. */
public final class Repository implements AutoCloseable {
    static final String HEADER_FILE = "repository";
    static final String DATA_FILE_PREFIX = "/rows";

    private static final int MAX_RECORD_BYTES = 1 << 30;
    private static final BlobCodec HEADER_CODEC = new BlobCodec(ByteString.EMPTY);

    final CheckedStore store;
    private final RepositoryAccess access;
    private final RepositoryHeader header;
    private final BlobCodec codec;
    private volatile @Nullable TokenBucket readLimit;

    private Repository(CheckedStore store, RepositoryAccess access, RepositoryHeader header) {
        this.store = store;
        this.access = access;
        this.header = header;
        codec = new BlobCodec(access.getKey());
    }

    /** {@code access} has the user's key and no repository id, or else is the result of {@link #getAccess}. */
    public static Repository open(RepositoryAccess access) throws IOException {
        return openOrCreate(access, null);
    }

    /** As {@link #open}, but creates a missing repository for {@code clusterId}, unless that is null. */
    public static Repository openOrCreate(RepositoryAccess access, @Nullable String clusterId) throws IOException {
        return openOrCreate(ObjectStore.open(access), access, clusterId);
    }

    /** Returns the id of the repository at the location, if there is one. It needs no key, and creates nothing. */
    public static Optional<String> findRepositoryId(RepositoryAccess access) throws IOException {
        try (ObjectStore store = ObjectStore.open(access)) {
            return Optional.ofNullable(store.readRange(HEADER_FILE, 0, MAX_RECORD_BYTES))
                    .map(blob -> decodeHeader(blob).getRepositoryId());
        }
    }

    /** Returns whether the location has any backup, of whichever repository. */
    public static boolean hasAnyBackup(RepositoryAccess access) throws IOException {
        try (ObjectStore store = ObjectStore.open(access)) {
            return hasAnyBackup(store);
        }
    }

    static Repository openOrCreate(ObjectStore store, RepositoryAccess access, @Nullable String clusterId)
            throws IOException {
        try {
            if (clusterId != null) {
                createIfAbsent(store, access, clusterId);
            }
            byte[] blob = store.readRange(HEADER_FILE, 0, MAX_RECORD_BYTES);
            if (blob == null) {
                throw Failures.createRejected(access.getLocation() + " is not a backup repository: its file '"
                        + HEADER_FILE + "' is missing");
            }
            RepositoryHeader header = decodeHeader(blob);
            return new Repository(
                    new CheckedStore(store, access.getLocation(), blob), checkAccess(access, header), header);
        } catch (IOException | RuntimeException e) {
            store.close();
            throw e;
        }
    }

    /** Returns what a server needs to open this very repository. */
    public RepositoryAccess getAccess() {
        return access;
    }

    /** Charges every later read of a blob to {@code limit}, and waits for its turn. */
    public void limitReads(TokenBucket limit) {
        readLimit = limit;
    }

    public String getClusterId() {
        return header.getClusterId();
    }

    @Override
    public void close() {
        store.close();
    }

    static AdminException createDamage(String file, String problem) {
        return Failures.createRejected("backup file " + file + " " + problem);
    }

    /** Writes a file that holds only {@code message}. */
    BlobReference writeRecord(String file, MessageLite message) throws IOException {
        FileBuffer buffer = new FileBuffer(file, codec);
        BlobReference reference = buffer.appendBlob(message);
        writeFile(buffer);
        return reference;
    }

    /** As {@link #writeRecord}, for a file whose existence no later step checks. */
    BlobReference writeAndReadBackRecord(String file, MessageLite message) throws IOException {
        FileBuffer buffer = new FileBuffer(file, codec);
        BlobReference reference = buffer.appendBlob(message);
        store.writeAndReadBack(file, buffer.getContents());
        return reference;
    }

    /** As {@link #writeAndReadBackRecord}, but an existing file stays. So no repeated or delayed request changes what a reader has seen. */
    void createRecordIfAbsent(String file, MessageLite message) throws IOException {
        FileBuffer buffer = new FileBuffer(file, codec);
        buffer.appendBlob(message);
        store.createAndReadBack(file, buffer.getContents());
    }

    /** An empty result proves that the repository has no such file. */
    <T> Optional<T> findRecord(String file, Parser<T> parser) throws IOException {
        return decodeRecord(store.readRange(file, 0, MAX_RECORD_BYTES), file, parser);
    }

    /** An empty result proves nothing. For a record whose absence only causes work to be repeated. */
    <T> Optional<T> findAvailableRecord(String file, Parser<T> parser) throws IOException {
        return decodeRecord(store.readIfAvailable(file, MAX_RECORD_BYTES), file, parser);
    }

    FileBuffer createFileBuffer(String file) {
        return new FileBuffer(file, codec);
    }

    DataFile createDataFile(String directory, SlabPool slabs, Executor compressors) {
        return new DataFile(
                createFileBuffer(FileBuffer.createUniqueName(directory + DATA_FILE_PREFIX)),
                DataFile.REPOSITORY_BLOCK_BYTES,
                slabs::copyBlob,
                compressors);
    }

    void writeFile(FileBuffer buffer) throws IOException {
        store.writeFile(buffer.getName(), buffer.getContents());
    }

    <T> T readBlob(BlobReference reference, Parser<T> parser) throws IOException {
        return getBlobReader().readBlob(reference, parser);
    }

    BlobReader getBlobReader() {
        return new BlobReader(this::readPacedRange, codec, new VerificationRecords(this)::recordDamage);
    }

    private byte @Nullable [] readPacedRange(String name, long offset, int maxBytes) throws IOException {
        TokenBucket limit = readLimit;
        if (limit != null) {
            long ticket = limit.charge(maxBytes);
            for (long delayUs = limit.getDelayUs(ticket); delayUs > 0; delayUs = limit.getDelayUs(ticket)) {
                LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(delayUs));
                if (Thread.currentThread().isInterrupted()) {
                    throw new InterruptedIOException("the read of " + name + " was cancelled");
                }
            }
        }
        return store.readRange(name, offset, maxBytes);
    }

    private <T> Optional<T> decodeRecord(byte @Nullable [] blob, String file, Parser<T> parser) {
        return Optional.ofNullable(blob).map(bytes -> Protos.parse(parser, codec.decodeBlob(bytes, file, 0)));
    }

    private static RepositoryHeader decodeHeader(byte[] blob) {
        return Protos.parse(RepositoryHeader.parser(), HEADER_CODEC.decodeBlob(blob.clone(), HEADER_FILE, 0));
    }

    private static boolean hasAnyBackup(ObjectStore store) throws IOException {
        List<String> names = store.listChildren(Catalog.MANIFEST_DIRECTORY);
        return names != null && !names.isEmpty();
    }

    private static void createIfAbsent(ObjectStore store, RepositoryAccess access, String clusterId)
            throws IOException {
        store.createRoot();
        // A new header would hide that the old one was lost.
        if (store.readRange(HEADER_FILE, 0, 1) == null && !hasAnyBackup(store)) {
            String id = UUID.randomUUID().toString();
            RepositoryHeader header = RepositoryHeader.newBuilder()
                    .setRepositoryId(id)
                    .setClusterId(clusterId)
                    .setKeyCheck(computeKeyCheck(bindAccess(access, id)))
                    .build();
            store.createFileIfAbsent(HEADER_FILE, HEADER_CODEC.encodeBlob(header.toByteArray(), HEADER_FILE, 0));
        }
    }

    private static RepositoryAccess checkAccess(RepositoryAccess given, RepositoryHeader header) {
        RepositoryAccess access =
                given.getRepositoryId().isEmpty() ? bindAccess(given, header.getRepositoryId()) : given;
        if (!access.getRepositoryId().equals(header.getRepositoryId())) {
            throw Failures.createRejected(access.getLocation() + " is repository " + header.getRepositoryId() + ", not "
                    + access.getRepositoryId());
        } else if (!computeKeyCheck(access).equals(header.getKeyCheck())) {
            String problem = access.getKey().isEmpty()
                    ? " is encrypted; give its key with --key-file"
                    : " is encrypted with another key; every byte of a key file counts, also its spaces and line ends";
            throw new IllegalArgumentException(access.getLocation()
                    + (header.getKeyCheck().isEmpty()
                            ? " is not encrypted; omit --key-file, or choose a new repository"
                            : problem));
        }
        return access;
    }

    /** Replaces the user's key in {@code access} by the one that is derived for the repository {@code id}. */
    public static RepositoryAccess bindAccess(RepositoryAccess access, String id) {
        return access.toBuilder()
                .setRepositoryId(id)
                .setKey(
                        access.getKey().isEmpty()
                                ? ByteString.EMPTY
                                : BlobCodec.deriveKey(access.getKey(), "repository " + id))
                .build();
    }

    private static ByteString computeKeyCheck(RepositoryAccess access) {
        return access.getKey().isEmpty() ? ByteString.EMPTY : BlobCodec.deriveKey(access.getKey(), "check");
    }
}
