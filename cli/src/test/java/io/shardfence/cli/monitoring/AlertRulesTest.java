package io.shardfence.cli.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.cli.fixture.Tools;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;

class AlertRulesTest {
    private static final Path RULE_TESTS =
            Path.of(System.getProperty("shardfence.checkout"), "cli/src/test/resources/alerts-test.yaml");

    @Test
    void eachAlertFiresAloneOnItsSeries() throws Exception {
        assertThat(Tools.runProgram("promtool", List.of("test", "rules", RULE_TESTS.toString()), ""))
                .contains("SUCCESS");
    }

    @Test
    void eachAlertHasASeverityARunbookAndATest() throws IOException {
        String runbooks = Files.readString(PrometheusServer.MANUAL_DIRECTORY.resolve("runbooks.md"));
        String tests = Files.readString(RULE_TESTS);
        List<String> rules = List.of(Files.readString(PrometheusServer.MANUAL_DIRECTORY.resolve("alerts.yaml"))
                .split("- alert: ", -1));

        assertThat(rules.subList(1, rules.size())).isNotEmpty().allSatisfy(rule -> {
            String name = rule.lines().findFirst().orElseThrow();
            String severity = rule.contains("{severity: critical}") ? "Critical" : "Warning";
            assertThat(rule)
                    .contains("{severity: " + severity.toLowerCase(Locale.ROOT) + "}")
                    .contains("runbook_url: docs/operating/runbooks.md#" + name.toLowerCase(Locale.ROOT) + "\n");
            assertThat(runbooks).contains("## " + name + "\n\n**" + severity + ".**");
            assertThat(tests).contains("alertname=\"" + name + "\"");
        });
    }
}
