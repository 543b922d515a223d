package io.shardfence.simulator.cluster;

import com.google.protobuf.MessageOrBuilder;
import io.shardfence.fakes.FakeScheduler;
import io.shardfence.protocol.Protos;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;

/** What happened in a run, for people. Lines are formatted only when they are read. */
public final class Timeline {
    private static final int MAX_MESSAGE_CHARACTERS = 2_000;

    private final FakeScheduler scheduler;
    private final List<Line> lines = new ArrayList<>();

    private record Line(long timeUs, Supplier<String> text) {}

    Timeline(FakeScheduler scheduler) {
        this.scheduler = scheduler;
    }

    public void addLine(Supplier<String> text) {
        lines.add(new Line(scheduler.getNowUs(), text));
    }

    public List<String> formatLastLines(int maxLineCount) {
        return lines.stream()
                .skip(Math.max(0, lines.size() - maxLineCount))
                .map(line -> String.format(
                        Locale.ROOT,
                        "%11.3f ms  %s",
                        line.timeUs() / 1000.0,
                        line.text().get()))
                .toList();
    }

    public static String formatMessage(MessageOrBuilder message) {
        String text = Protos.formatMessage(message);
        return text.length() <= MAX_MESSAGE_CHARACTERS ? text : text.substring(0, MAX_MESSAGE_CHARACTERS) + "...";
    }
}
