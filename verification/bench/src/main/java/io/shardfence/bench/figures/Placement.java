package io.shardfence.bench.figures;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Which servers held which fraction of the rows during a phase. Keys are hashed, so a fraction of the positions is the
 * same fraction of the rows, and no figure depends on the cluster's own estimates of sizes.
 *
 * @param initialFractions by server; they sum to the replica count
 */
public record Placement(Map<String, Double> initialFractions, List<Transfer> transfers) {
    /** A committed ownership change, or a rebuilt replica. */
    public record Transfer(long timeNs, double fraction, List<String> donors, List<String> recipients) {}

    public double getCommittedFraction() {
        return transfers.stream().mapToDouble(Transfer::fraction).sum();
    }

    /** Leaves out the servers that released more than they received, to which the balancer returned a few chunks. */
    public Map<String, Double> computeReceivedFractions() {
        Map<String, Double> released = computeReleasedFractions();
        Map<String, Double> received = sumFractions(Transfer::recipients);
        received.entrySet().removeIf(entry -> entry.getValue() < released.getOrDefault(entry.getKey(), 0.0));
        return received;
    }

    public Map<String, Double> computeReleasedFractions() {
        return sumFractions(Transfer::donors);
    }

    /** Returns the fraction of the rows, and so of the users' load, that {@code server} had on average. */
    public double computeMeanFraction(String server, long startNs, long endNs) {
        double fraction = initialFractions.getOrDefault(server, 0.0);
        for (Transfer transfer : transfers) {
            int sign = (transfer.recipients().contains(server) ? 1 : 0)
                    - (transfer.donors().contains(server) ? 1 : 0);
            fraction += sign * transfer.fraction() * (endNs - transfer.timeNs()) / (endNs - startNs);
        }
        return fraction;
    }

    private Map<String, Double> sumFractions(Function<Transfer, List<String>> servers) {
        Map<String, Double> fractions = new TreeMap<>();
        for (Transfer transfer : transfers) {
            if (transfer.fraction() > 0) {
                servers.apply(transfer).forEach(server -> fractions.merge(server, transfer.fraction(), Double::sum));
            }
        }
        return fractions;
    }
}
