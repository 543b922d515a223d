package io.shardfence.server.metrics;

import io.shardfence.transfer.Direction;
import io.shardfence.transfer.Fetch;
import io.shardfence.transfer.Pacer;
import io.shardfence.transfer.TableTransfers;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/** A node's table transfers and its pacer. */
final class TransferMetrics {
    private TransferMetrics() {}

    static void addMetrics(MetricSet metrics, TableTransfers transfers, Pacer pacer) {
        metrics.addCounter("table_sent_bytes", "Bytes of table files sent, relayed ones included.", (double)
                transfers.getSentByteCount());
        metrics.addCounter(
                "table_received_bytes", "Bytes of table files received.", (double) transfers.getReceivedByteCount());
        metrics.addCounter("table_corrupt_files", "Table files that failed verification.", (double)
                transfers.getCorruptFileCount());
        metrics.addGauge("table_file_bytes", "Bytes of table files that are exported, arriving or retained.", (double)
                transfers.getFiles().getTotalByteCount());
        List<Fetch.WaitReason> reasons = transfers.getWaitReasons();
        for (Fetch.WaitReason reason : Fetch.WaitReason.values()) {
            metrics.addGauge(
                    "table_fetches",
                    "Table files being fetched, by what they wait for.",
                    Collections.frequency(reasons, reason),
                    "reason",
                    formatName(reason));
        }
        addPacerMetrics(metrics, pacer);
    }

    private static void addPacerMetrics(MetricSet metrics, Pacer pacer) {
        for (Direction direction : Direction.values()) {
            long rate = pacer.getRate(direction);
            metrics.addGauge(
                    "background_rate_bytes_per_second",
                    "The rate that the pacer allows background work.",
                    rate == Long.MAX_VALUE ? Double.POSITIVE_INFINITY : (double) rate,
                    "direction",
                    formatName(direction));
            metrics.addCounter(
                    "background_bytes",
                    "Bytes of background work that the pacer admitted.",
                    (double) pacer.getByteCount(direction),
                    "direction",
                    formatName(direction));
        }
        metrics.addCounter("background_rate_cuts", "Times that users' latency lowered the rate.", (double)
                pacer.getDecreaseCount());
        metrics.addGauge(
                "background_delay_budget_seconds",
                "The delay that background work may add to users' latency; 0 without users.",
                pacer.getDelayBudgetMs() / 1e3);
    }

    private static String formatName(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }
}
