package io.shardfence.peers;

import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A JSON payment of a fixed length. It has as many line items as fit, and a random reference fills the remainder. */
final class JsonPayment {
    private static final Pattern VERSION = Pattern.compile("\\{\"version\":(\\d{1,9}),");
    private static final String REFERENCE_PREFIX = "],\"reference\":\"";
    private static final String SUFFIX = "\"}";
    private static final String BASE32 = "0123456789abcdefghjkmnpqrstvwxyz";
    private static final List<String> CURRENCIES = List.of("EUR", "EUR", "EUR", "USD", "USD", "GBP", "SEK", "NOK");
    private static final List<String> STATUSES = List.of("settled", "settled", "settled", "refunded", "authorized");
    private static final List<String> BRANDS = List.of("visa", "visa", "mastercard", "amex");
    private static final List<String> CATEGORIES = List.of("groceries", "restaurants", "fuel", "online_retail");

    private JsonPayment() {}

    static String encodePayment(int version, int length, SplittableRandom random) {
        StringBuilder json = new StringBuilder(length).append("{\"version\":").append(version);
        appendIdentifier(json.append(",\"id\":\"pay_"), 12, random);
        json.append("\",\"created_at\":").append(random.nextInt(1_600_000_000, 1_800_000_000));
        json.append(",\"currency\":\"").append(selectElement(CURRENCIES, random));
        json.append("\",\"status\":\"").append(selectElement(STATUSES, random));
        json.append("\",\"merchant_id\":").append((int) Math.exp(random.nextDouble(11)));
        json.append(",\"customer_id\":").append(random.nextInt(50_000_000));
        json.append(",\"payment_method\":{\"type\":\"card\",\"brand\":\"").append(selectElement(BRANDS, random));
        json.append("\",\"last4\":\"").append(random.nextInt(1_000, 10_000));
        json.append("\"},\"items\":[").append(encodeItem(random));
        int maxLength = length - REFERENCE_PREFIX.length() - SUFFIX.length();
        for (String item = encodeItem(random); json.length() + item.length() < maxLength; item = encodeItem(random)) {
            json.append(',').append(item);
        }
        int referenceLength = maxLength - json.length();
        appendIdentifier(json.append(REFERENCE_PREFIX), referenceLength, random);
        return json.append(SUFFIX).toString();
    }

    static OptionalInt parseVersion(String json) {
        Matcher matcher = VERSION.matcher(json);
        return matcher.lookingAt() ? OptionalInt.of(Integer.parseInt(matcher.group(1))) : OptionalInt.empty();
    }

    private static String encodeItem(SplittableRandom random) {
        return "{\"sku\":" + random.nextInt(1_000_000)
                + ",\"category\":\"" + selectElement(CATEGORIES, random)
                + "\",\"quantity\":" + random.nextInt(1, 5)
                + ",\"amount_minor\":" + (int) Math.exp(random.nextDouble(5, 11))
                + "}";
    }

    private static String selectElement(List<String> values, SplittableRandom random) {
        return values.get(random.nextInt(values.size()));
    }

    private static void appendIdentifier(StringBuilder json, int length, SplittableRandom random) {
        for (int index = 0; index < length; index++) {
            json.append(BASE32.charAt(random.nextInt(BASE32.length())));
        }
    }
}
