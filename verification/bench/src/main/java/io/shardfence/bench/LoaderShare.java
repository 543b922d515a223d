package io.shardfence.bench;

/** This process's part in a run that several load machines share. Loader 0 also sends the commands and faults. */
record LoaderShare(int index, int count) {
    static final LoaderShare ALL = new LoaderShare(0, 1);

    LoaderShare {
        Workload.checkRange("--loader-count", count, 1, 10_000);
        Workload.checkRange("--loader-index", index, 0, count - 1);
    }

    boolean isOperator() {
        return index == 0;
    }

    int getShare(int total) {
        return total / count + (index < total % count ? 1 : 0);
    }
}
