package io.shardfence.server.metrics;

import io.shardfence.transfer.Direction;
import io.shardfence.transfer.Fetch;
import io.shardfence.transfer.Pacer;
import io.shardfence.transfer.TableTransfers;
import io.shardfence.transfer.TransferStatistics;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/** A node's table transfers and its pacer. */
final class TransferMetrics {
    private TransferMetrics() {}

    static void addMetrics(MetricSet metrics, TableTransfers transfers, Pacer pacer) {
        TransferStatistics statistics = transfers.getStatistics();
        metrics.addCounter("table_sent_bytes", "Bytes of table files sent, relayed ones included.", (double)
                statistics.sentByteCount());
        metrics.addCounter(
                "table_received_bytes", "Bytes of table files received.", (double) statistics.receivedByteCount());
        metrics.addCounter(
                "table_corrupt_files", "Table files that failed verification.", (double) statistics.corruptFileCount());
        metrics.addGauge("table_file_bytes", "Bytes of table files that are exported or arriving.", (double)
                transfers.getFiles().getTotalByteCount());
        List<Fetch.WaitReason> reasons =
                statistics.waits().stream().map(TransferStatistics.Wait::reason).toList();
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

            metrics.addGauge(
                    "background_rate_bytes_per_second",
                    "The rate that the pacer allows background work.",
                    pacer.getBucket(direction).getRate(),
                    "direction",
                    formatName(direction));
            metrics.addCounter(
                    "background_bytes",
                    "Bytes of background work that the pacer admitted.",
                    (double) pacer.getBucket(direction).getChargedByteCount(),
                    "direction",
                    formatName(direction));
        }
        metrics.addCounter("background_rate_cuts", "Times that a saturated disk lowered the local rate.", (double)
                pacer.getDiskCutCount());
        metrics.addGauge(
                "background_delay_budget_seconds",
                "The latency budget in force.",
                pacer.getBudgetUs() == Pacer.UNLIMITED_BUDGET_US
                        ? Double.POSITIVE_INFINITY
                        : pacer.getBudgetUs() / 1e6);
    }

    private static String formatName(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }
}
