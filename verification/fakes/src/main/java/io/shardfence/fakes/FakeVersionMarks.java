package io.shardfence.fakes;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.VersionMarks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A disk's marks of versions. The mark n is the nth image, all of whose values a scan skips. */
final class FakeVersionMarks {
    private final TreeMap<byte[], VersionMarks> marksByRangeStart = new TreeMap<>(Arrays::compareUnsigned);
    private final List<StateImage> images = new ArrayList<>(List.of(StateImage.EMPTY));

    void copyFrom(FakeVersionMarks source) {
        marksByRangeStart.clear();
        marksByRangeStart.putAll(source.marksByRangeStart);
        images.clear();
        images.addAll(source.images);
    }

    void markVersion(KeyRange range, int version, StateImage image) {
        images.add(image);
        marksByRangeStart.put(range.start(), getMarks(range).addMark(version, images.size() - 1));
    }

    void unmarkVersions(KeyRange range, int lastKeptVersion, int currentVersion) {
        marksByRangeStart.put(
                range.start(), getMarks(range).limitMarks(lastKeptVersion, 0).addMark(currentVersion, 0));
    }

    /** A value is unchanged if the result has the same array under its key. */
    StateImage findSkippedImage(KeyRange range, int minVersion) {
        Map.Entry<byte[], VersionMarks> entry = marksByRangeStart.floorEntry(range.start());
        return images.get(entry == null ? 0 : (int) entry.getValue().findMark(minVersion));
    }

    private VersionMarks getMarks(KeyRange range) {
        return marksByRangeStart.getOrDefault(range.start(), VersionMarks.EMPTY);
    }
}
