package io.shardfence.peers;

import com.mongodb.WriteConcern;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.InsertManyOptions;
import com.mongodb.client.model.Updates;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.bson.Document;
import org.bson.types.Binary;
import org.jspecify.annotations.Nullable;

/**
 * MongoDB's chunk migration, one chunk at a time as its balancer does for one pair of shards, but without the balancer's
 * pauses. A write is acknowledged once a majority has journaled it.
 */
final class MongoStore implements Store {
    private static final String NAMESPACE = "peers.rows";
    private static final String ID = "_id";
    private static final String VALUE = "value";
    /** No further move begins after this, because the rate is known by then. */
    private static final Duration MAX_MOVING_TIME = Duration.ofSeconds(20);

    private final Scenario scenario;
    private final Workspace workspace;
    private final String version;
    private final int chunkCount;
    private int nextPort;
    private @Nullable MongoClient router;

    MongoStore(Scenario scenario, Workspace workspace, String version) {
        this.scenario = scenario;
        this.workspace = workspace;
        this.version = version;
        chunkCount = scenario.rowsMib() / Rows.CHUNK_MIB;
        nextPort = scenario.basePort();
    }

    @Override
    public String startCluster() throws IOException {
        Path programs = workspace.installPackage("mongodb", version);
        String config = startReplicaSet(programs, "config", "configsvr", 1);
        String donor = startReplicaSet(programs, "donor", "shardsvr", scenario.replicaCount());
        String recipient = startReplicaSet(programs, "recipient", "shardsvr", scenario.replicaCount());
        router = MongoClients.create("mongodb://" + startServer(programs.resolve("mongos"), "--configdb=" + config));
        runCommand(new Document("balancerStop", 1));
        runCommand(new Document("addShard", donor));
        runCommand(new Document("shardCollection", NAMESPACE)
                .append("key", new Document(ID, "hashed"))
                .append("numInitialChunks", 1));
        runCommand(new Document("configureCollectionBalancing", NAMESPACE).append("enableAutoMerger", false));
        for (int chunk = 1; chunk <= chunkCount / 2 + 1; chunk++) {
            runCommand(new Document("split", NAMESPACE).append("middle", getBound(chunk)));
        }
        runCommand(new Document("addShard", recipient));
        Document build = getRouter().getDatabase("admin").runCommand(new Document("buildInfo", 1));
        return "MongoDB " + build.get("version") + (build.getBoolean("debug") ? ", debug build" : "");
    }

    @Override
    public void loadRows(int firstRow, int endRow) {
        getRows()
                .insertMany(
                        IntStream.range(firstRow, endRow)
                                .mapToObj(row -> new Document(ID, row)
                                        .append(VALUE, scenario.rows().encodeValue(row, 0)))
                                .toList(),
                        new InsertManyOptions().ordered(false));
    }

    @Override
    public void writeRow(int row, byte[] value) {
        getRows().updateOne(Filters.eq(row), Updates.set(VALUE, value));
    }

    @Override
    public List<byte[]> readRows(int firstRow, int endRow) {
        List<byte[]> values = new ArrayList<>(Collections.nCopies(endRow - firstRow, new byte[0]));
        getRows()
                .find(Filters.and(Filters.gte(ID, firstRow), Filters.lt(ID, endRow)))
                .forEach(row -> values.set(
                        row.getInteger(ID) - firstRow,
                        row.get(VALUE, Binary.class).getData()));
        return values;
    }

    @Override
    public double moveRows() {
        long deadlineNs = System.nanoTime() + MAX_MOVING_TIME.toNanos();
        int movedCount = 0;
        while (movedCount < chunkCount / 2 && System.nanoTime() < deadlineNs) {
            movedCount++;
            runCommand(new Document("moveRange", NAMESPACE)
                    .append("min", getBound(movedCount))
                    .append("max", getBound(movedCount + 1))
                    .append("toShard", "recipient"));
        }
        return (double) movedCount / chunkCount;
    }

    @Override
    public void close() {
        if (router != null) {
            router.close();
        }
    }

    /** Returns the first hash of a chunk. */
    private Document getBound(int chunk) {
        return new Document(ID, Long.MIN_VALUE + chunk * Long.divideUnsigned(-1, chunkCount));
    }

    /** Returns the set's address. */
    private String startReplicaSet(Path programs, String name, String role, int memberCount) throws IOException {
        List<Map<String, Object>> members = new ArrayList<>();
        for (int index = 0; index < memberCount; index++) {
            String host = startServer(
                    programs.resolve("mongod"),
                    "--" + role,
                    "--replSet=" + name,
                    "--dbpath=.",
                    "--wiredTigerCacheSizeGB=4",
                    "--oplogSize=2048");
            members.add(Map.of(ID, index, "host", host));
        }
        try (MongoClient first =
                MongoClients.create("mongodb://" + members.get(0).get("host") + "/?directConnection=true")) {
            Document settings =
                    new Document(ID, name).append("members", members).append("configsvr", role.equals("configsvr"));
            Polling.retryAction(
                    "replica set " + name,
                    () -> first.getDatabase("admin").runCommand(new Document("replSetInitiate", settings)));
        }
        return members.stream()
                .map(member -> String.valueOf(member.get("host")))
                .collect(Collectors.joining(",", name + "/", ""));
    }

    /** Returns the server's address. */
    private String startServer(Path program, String... options) throws IOException {
        int port = nextPort++;
        List<Object> command = new ArrayList<>(
                List.of(program, "--bind_ip=" + Workspace.HOST, "--port=" + port, "--nounixsocket", "--quiet"));
        command.addAll(List.of(options));
        workspace.startServer(workspace.createDirectory("server-" + port), command);
        return Workspace.HOST + ":" + port;
    }

    private void runCommand(Document command) {
        Polling.retryAction(
                command.toJson(), () -> getRouter().getDatabase("admin").runCommand(command));
    }

    private MongoCollection<Document> getRows() {
        return getRouter()
                .getDatabase("peers")
                .getCollection("rows")
                .withWriteConcern(WriteConcern.MAJORITY.withJournal(true));
    }

    private MongoClient getRouter() {
        return Objects.requireNonNull(router);
    }
}
