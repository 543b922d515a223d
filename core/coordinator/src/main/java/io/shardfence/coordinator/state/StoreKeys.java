package io.shardfence.coordinator.state;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** The coordinator's tables in its store. The first byte of a key names the table. */
enum StoreKeys {
    CHECKPOINT('c'),
    MAP_PAGE('m'),
    HISTORY('h'),
    ARRIVAL('A'),
    DECISION('d'),
    COMMAND('o'),
    COMMAND_ORDER('a'),
    JOB('j'),
    SHUTDOWN_TOKEN('T'),
    JOB_ORDER('n'),
    BARRED_JOB('b'),
    RESTORE_JOB('r'),
    EXPIRING_RECORD('x'),
    INVALID_INVOCATION('i');

    private final byte prefix;

    StoreKeys(char prefix) {
        this.prefix = (byte) prefix;
    }

    byte[] createKey(String id) {
        byte[] bytes = id.getBytes(StandardCharsets.UTF_8);
        return ByteBuffer.allocate(1 + bytes.length).put(prefix).put(bytes).array();
    }

    /** The keys of non-negative {@code numbers} sort in numeric order. */
    byte[] createKey(long... numbers) {
        ByteBuffer key = ByteBuffer.allocate(1 + Long.BYTES * numbers.length).put(prefix);
        for (long number : numbers) {
            key.putLong(number);
        }
        return key.array();
    }

    byte[] createEndKey() {
        return new byte[] {(byte) (prefix + 1)};
    }

    static long readNumber(byte[] key, int index) {
        return ByteBuffer.wrap(key).getLong(1 + Long.BYTES * index);
    }
}
