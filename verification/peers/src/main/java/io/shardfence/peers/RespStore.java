package io.shardfence.peers;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import redis.clients.jedis.AbstractPipeline;
import redis.clients.jedis.ConnectionPoolConfig;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.Response;
import redis.clients.jedis.UnifiedJedis;

/** Reads and writes rows with the Redis protocol. */
abstract class RespStore implements Store {
    static final JedisClientConfig CLIENT_CONFIG =
            DefaultJedisClientConfig.builder().timeoutMillis(60_000).build();

    final Scenario scenario;

    private final List<UnifiedJedis> clients = new ArrayList<>();

    RespStore(Scenario scenario) {
        this.scenario = scenario;
    }

    /** Rows are spread over the clients that have been added. */
    void addClient(UnifiedJedis client) {
        clients.add(client);
    }

    UnifiedJedis getClient(int index) {
        return clients.get(index % clients.size());
    }

    byte[] encodeKey(int row) {
        return ("row:" + row).getBytes(StandardCharsets.US_ASCII);
    }

    static ConnectionPoolConfig createPoolConfig() {
        ConnectionPoolConfig config = new ConnectionPoolConfig();
        config.setMaxTotal(WriteLoad.THREAD_COUNT);
        config.setMaxIdle(WriteLoad.THREAD_COUNT);
        return config;
    }

    @Override
    public void loadRows(int firstRow, int endRow) {
        sendPipeline(
                firstRow,
                endRow,
                (pipeline, row) -> pipeline.set(encodeKey(row), scenario.rows().encodeValue(row, 0)));
    }

    @Override
    public void writeRow(int row, byte[] value) {
        getClient(row).set(encodeKey(row), value);
    }

    @Override
    public List<byte[]> readRows(int firstRow, int endRow) {
        return sendPipeline(firstRow, endRow, (pipeline, row) -> pipeline.get(encodeKey(row))).stream()
                .map(value -> Objects.requireNonNullElse(value, new byte[0]))
                .toList();
    }

    @Override
    public void close() {
        clients.forEach(UnifiedJedis::close);
    }

    private <T> List<T> sendPipeline(
            int firstRow, int endRow, BiFunction<AbstractPipeline, Integer, Response<T>> send) {
        try (AbstractPipeline pipeline =
                getClient(firstRow / (endRow - firstRow)).pipelined()) {
            List<Response<T>> responses = IntStream.range(firstRow, endRow)
                    .mapToObj(row -> send.apply(pipeline, row))
                    .toList();
            pipeline.sync();
            return responses.stream().map(Response::get).toList();
        }
    }
}
