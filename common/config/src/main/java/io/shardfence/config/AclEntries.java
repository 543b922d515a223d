package io.shardfence.config;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;

/** Edits an access ACL in the encoding of {@link PosixAcls}, so that a change of a file's owner or group takes no access away. */
final class AclEntries {
    private static final int VERSION = 2;
    private static final int ENTRY_BYTES = 8;
    private static final int NAMED_USER_TAG = 0x02;
    private static final int NAMED_GROUP_TAG = 0x08;
    private static final Key OWNER = new Key(0x01, -1);
    private static final Key GROUP = new Key(0x04, -1);
    private static final Key MASK = new Key(0x10, -1);
    private static final Key OTHER = new Key(0x20, -1);

    /** The effective permissions, in the order that the kernel requires. */
    private final Map<Key, Integer> permissions =
            new TreeMap<>(Comparator.comparingInt(Key::tag).thenComparing(Key::id, Integer::compareUnsigned));

    private record Key(int tag, int id) {
        boolean isMasked() {
            return !equals(OWNER) && !equals(OTHER);
        }
    }

    /** {@code acl} is empty if only {@code mode} applies. */
    AclEntries(byte[] acl, int mode) {
        permissions.putAll(Map.of(OWNER, (mode >> 6) & 7, GROUP, (mode >> 3) & 7, OTHER, mode & 7));
        ByteBuffer buffer = ByteBuffer.wrap(acl).order(ByteOrder.LITTLE_ENDIAN);
        for (int offset = Integer.BYTES; offset < acl.length; offset += ENTRY_BYTES) {
            permissions.put(
                    new Key(buffer.getShort(offset), buffer.getInt(offset + 4)), (int) buffer.getShort(offset + 2));
        }
        int mask = permissions.getOrDefault(MASK, 7);
        permissions.replaceAll((key, bits) -> key.isMasked() ? bits & mask : bits);
    }

    void addFormerOwner(int uid) {
        permissions.put(new Key(NAMED_USER_TAG, uid), permissions.getOrDefault(OWNER, 0));
    }

    /** The group {@code newGid} does not inherit the permissions of {@code formerGid}. */
    void changeGroup(int formerGid, int newGid) {
        permissions.merge(
                new Key(NAMED_GROUP_TAG, formerGid), permissions.getOrDefault(GROUP, 0), (left, right) -> left | right);
        permissions.put(
                GROUP, permissions.getOrDefault(new Key(NAMED_GROUP_TAG, newGid), permissions.getOrDefault(OTHER, 0)));
    }

    byte[] encodeAcl() {
        permissions.put(
                MASK,
                permissions.entrySet().stream()
                        .filter(entry -> entry.getKey().isMasked())
                        .mapToInt(Map.Entry::getValue)
                        .reduce(0, (left, right) -> left | right));
        ByteBuffer buffer = ByteBuffer.allocate(Integer.BYTES + permissions.size() * ENTRY_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(VERSION);
        permissions.forEach((key, bits) ->
                buffer.putShort((short) key.tag()).putShort(bits.shortValue()).putInt(key.id()));
        return buffer.array();
    }
}
