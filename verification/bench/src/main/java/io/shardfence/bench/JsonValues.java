package io.shardfence.bench;

import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;

/** Generates compressible values: JSON payments with repeated field names and random ids, amounts and times. */
final class JsonValues {
    static final String VERSION_PREFIX = "{\"version\":\"";
    static final int MIN_BYTES = 96;

    private static final String SUFFIX = "]}";
    private static final List<String> TYPES = List.of("authorized", "captured", "settled", "refunded", "disputed");
    private static final List<String> CURRENCIES = List.of("USD", "EUR", "GBP", "JPY");

    private JsonValues() {}

    /** Returns {@code byteCount} ASCII characters: as many of a payment's events as fit, then spaces. */
    static String createPayment(long version, int byteCount, SplittableRandom random) {
        StringBuilder text = new StringBuilder(byteCount)
                .append(VERSION_PREFIX)
                .append(HexFormat.of().toHexDigits(version))
                .append("\",\"events\":[");
        String currency = CURRENCIES.get(random.nextInt(CURRENCIES.size()));
        int merchant = random.nextInt(100_000);
        long timeMs = 1_700_000_000_000L + random.nextInt(Integer.MAX_VALUE);
        for (String separator = ""; ; separator = ",") {
            timeMs += random.nextInt(60_000);
            String event = separator + "{\"event_id\":\"" + HexFormat.of().toHexDigits(random.nextInt())
                    + "\",\"type\":\"" + TYPES.get(random.nextInt(TYPES.size()))
                    + "\",\"merchant_id\":" + merchant
                    + ",\"amount_minor_units\":" + random.nextInt(100_000)
                    + ",\"currency\":\"" + currency
                    + "\",\"created_at_ms\":" + timeMs + "}";
            int remainingBytes = byteCount - text.length() - SUFFIX.length();
            if (event.length() > remainingBytes) {
                return text.append(SUFFIX).append(" ".repeat(remainingBytes)).toString();
            }
            text.append(event);
        }
    }
}
