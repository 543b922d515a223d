package io.shardfence.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ManualTest {
    private static final Path CHECKOUT = Path.of(System.getProperty("shardfence.checkout"));
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([^):#]*)(?:#([^)]+))?\\)");

    static List<Path> listPages() throws IOException {
        try (Stream<Path> files = Files.walk(CHECKOUT.resolve("docs"))) {
            return Stream.concat(Stream.of(CHECKOUT.resolve("README.md")), files)
                    .filter(file -> file.toString().endsWith(".md"))
                    .toList();
        }
    }

    @ParameterizedTest
    @MethodSource("listPages")
    void linksNameExistingFilesAndHeadings(Path page) throws IOException {
        Matcher link = RELATIVE_LINK.matcher(Files.readString(page));
        while (link.find()) {
            Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
            assertThat(target).exists();
            if (link.group(2) != null) {
                assertThat(listAnchors(target)).as("the headings of %s", target).contains(link.group(2));
            }
        }
    }

    @Test
    void indexLinksToEveryPage() throws IOException {
        Path directory = CHECKOUT.resolve("docs");
        Path index = directory.resolve("README.md");

        assertThat(Files.readString(index))
                .contains(listPages().stream()
                        .filter(page -> page.startsWith(directory) && !page.equals(index))
                        .map(page -> "](" + directory.relativize(page) + ")")
                        .toList());
    }

    private static List<String> listAnchors(Path page) throws IOException {
        return Files.readAllLines(page).stream()
                .filter(line -> line.startsWith("#"))
                .map(line -> line.toLowerCase(Locale.ROOT)
                        .replaceAll("[^a-z0-9 _-]", "")
                        .strip()
                        .replace(' ', '-'))
                .toList();
    }
}
