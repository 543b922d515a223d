package io.shardfence.peers;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.api.core.data.ByteUtils;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Cassandra's streaming of whole table files, as a reference for copying at the hardware's speed. The two shards are
 * data centres, and the second rebuilds all rows from the first. Nothing is cut over or deleted, so it is less than a
 * move. A write is acknowledged once a majority of the first data centre has synced it.
 */
final class CassandraStore implements Store {
    private static final String DONOR = "donor";
    private static final String RECIPIENT = "recipient";

    private final Scenario scenario;
    private final CassandraServers servers;
    private final List<CqlSession> sessions = new ArrayList<>();
    private @Nullable PreparedStatement insert;
    private @Nullable PreparedStatement select;

    CassandraStore(Scenario scenario, Workspace workspace) {
        this.scenario = scenario;
        servers = new CassandraServers(scenario, workspace);
    }

    @Override
    public String startCluster() throws IOException {
        servers.startServers(List.of(DONOR, RECIPIENT));
        Polling.retryAction("the first session", () -> sessions.add(connectSession(0, DONOR)));
        Polling.retryAction("the second session", () -> sessions.add(connectSession(1, RECIPIENT)));
        CqlSession donor = sessions.get(0);
        donor.execute("CREATE KEYSPACE peers WITH replication = " + describeReplication(""));
        donor.execute("CREATE TABLE peers.rows (id int PRIMARY KEY, value blob)");
        insert = donor.prepare("INSERT INTO peers.rows (id, value) VALUES (?, ?)");
        select = sessions.get(1).prepare("SELECT value FROM peers.rows WHERE id = ?");
        Row local = donor.execute("SELECT release_version FROM system.local").one();
        return "Cassandra " + Objects.requireNonNull(local).getString(0) + ", copy only";
    }

    @Override
    public void loadRows(int firstRow, int endRow) {
        executeBatch(
                sessions.get(0),
                firstRow,
                endRow,
                row -> bindInsert(row, scenario.rows().encodeValue(row, 0)));
    }

    @Override
    public void finishLoad() {
        servers.invokeOnGroup(0, "forceKeyspaceFlush", "peers", new String[0]);
        sessions.get(0)
                .execute("ALTER KEYSPACE peers WITH replication = "
                        + describeReplication(", '" + RECIPIENT + "': " + scenario.replicaCount()));
    }

    @Override
    public void writeRow(int row, byte[] value) {
        sessions.get(0).execute(bindInsert(row, value));
    }

    /** Reads from the second data centre. */
    @Override
    public List<byte[]> readRows(int firstRow, int endRow) {
        return executeBatch(
                        sessions.get(1),
                        firstRow,
                        endRow,
                        row -> Objects.requireNonNull(select).bind(row))
                .stream()
                .map(AsyncResultSet::one)
                .map(row -> row == null ? new byte[0] : ByteUtils.getArray(row.getByteBuffer(0)))
                .toList();
    }

    @Override
    public double moveRows() {
        servers.invokeOnGroup(1, "rebuild", DONOR);
        return 1;
    }

    @Override
    public void close() {
        sessions.forEach(CqlSession::close);
    }

    private Statement<?> bindInsert(int row, byte[] value) {
        return Objects.requireNonNull(insert).bind(row, ByteBuffer.wrap(value));
    }

    private String describeReplication(String moreDataCentres) {
        return "{'class': 'NetworkTopologyStrategy', '" + DONOR + "': " + scenario.replicaCount() + moreDataCentres
                + "}";
    }

    private CqlSession connectSession(int server, String dataCentre) {
        return CqlSession.builder()
                .addContactPoint(new InetSocketAddress(InetAddress.getLoopbackAddress(), servers.getClientPort(server)))
                .withLocalDatacenter(dataCentre)
                .withConfigLoader(DriverConfigLoader.programmaticBuilder()
                        .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, Duration.ofSeconds(60))
                        .withString(DefaultDriverOption.REQUEST_CONSISTENCY, ConsistencyLevel.LOCAL_QUORUM.name())
                        .withInt(DefaultDriverOption.CONNECTION_MAX_REQUESTS, Short.MAX_VALUE)
                        .build())
                .build();
    }

    private static List<AsyncResultSet> executeBatch(
            CqlSession session, int firstRow, int endRow, IntFunction<Statement<?>> statements) {
        List<CompletableFuture<AsyncResultSet>> results = IntStream.range(firstRow, endRow)
                .mapToObj(row -> session.executeAsync(statements.apply(row)).toCompletableFuture())
                .toList();
        return results.stream().map(CompletableFuture::join).toList();
    }
}
