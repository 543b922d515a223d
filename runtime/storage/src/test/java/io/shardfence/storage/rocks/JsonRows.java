package io.shardfence.storage.rocks;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.random.RandomGenerator;

/** Repetitive rows: the field names and the choices recur, and the identifiers and amounts are random. */
final class JsonRows {
    private static final List<String> CURRENCIES = List.of("EUR", "USD", "GBP", "CHF");
    private static final List<String> STATES = List.of("authorized", "captured", "refunded", "declined");
    private static final String ITEM = """
            {"sku":"SKU-%05d","description":"Standard subscription, monthly","quantity":%d,"unit_amount":%d,"tax_rate":"0.19"}""";
    private static final String PAYMENT = """
            {"id":"pay_%016x%016x","object":"payment","created":%d,"amount":%d,"currency":"%s","status":"%s",\
            "merchant":{"id":"mer_%06d","country":"DE","category":"5734"},\
            "customer":{"id":"cus_%016x","email":"user%d@example.com"},\
            "card":{"brand":"visa","last4":"%04d","exp_month":%d,"exp_year":2029,"three_d_secure":true},\
            "risk":{"score":%d,"level":"normal","review":null},"items":[%s,%s,%s]}""";

    private JsonRows() {}

    static byte[] createPayment(RandomGenerator random, long index) {
        return PAYMENT.formatted(
                        random.nextLong(),
                        random.nextLong(),
                        1_800_000_000 + index,
                        random.nextInt(100_000),
                        CURRENCIES.get(random.nextInt(CURRENCIES.size())),
                        STATES.get(random.nextInt(STATES.size())),
                        random.nextInt(5_000),
                        random.nextLong(),
                        random.nextInt(10_000_000),
                        random.nextInt(10_000),
                        1 + random.nextInt(12),
                        random.nextInt(100),
                        createItem(random),
                        createItem(random),
                        createItem(random))
                .getBytes(StandardCharsets.UTF_8);
    }

    private static String createItem(RandomGenerator random) {
        return ITEM.formatted(random.nextInt(100_000), 1 + random.nextInt(5), random.nextInt(10_000));
    }
}
