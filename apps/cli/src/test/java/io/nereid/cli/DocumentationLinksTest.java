package io.nereid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every relative link in the manual and the journal names an existing file and heading. */
class DocumentationLinksTest {
  private static final Path ROOT = Path.of("../..");
  private static final Pattern CODE = Pattern.compile("(?s)```.*?```|`[^`]*`");

  /** The target of an inline link, or of a link reference definition. */
  private static final Pattern LINK = Pattern.compile("(?m)(?:]\\(|^\\[[^]\\n]*]: )([^)\\s]+)");

  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)");

  static List<Path> listPages() throws IOException {
    try (Stream<Path> topLevel = Files.list(ROOT);
        Stream<Path> manual = Files.walk(ROOT.resolve("docs"));
        Stream<Path> journal = Files.walk(ROOT.resolve("journal"))) {
      return Stream.concat(topLevel, Stream.concat(manual, journal))
          .filter(file -> file.toString().endsWith(".md"))
          .sorted()
          .toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listPages")
  void relativeLinksResolve(Path page) throws IOException {
    String prose = CODE.matcher(Files.readString(page)).replaceAll("");
    for (URI link : LINK.matcher(prose).results().map(it -> URI.create(it.group(1))).toList()) {
      if (link.isAbsolute()) {
        continue;
      }
      Path target = link.getPath().isEmpty() ? page : page.resolveSibling(link.getPath());
      assertThat(target).as("%s in %s", link, page).exists();
      if (link.getFragment() != null) {
        assertThat(listAnchors(target)).as("%s in %s", link, page).contains(link.getFragment());
      }
    }
  }

  /** Derives the anchors from the headings as GitHub does. */
  private static List<String> listAnchors(Path page) throws IOException {
    return HEADING
        .matcher(Files.readString(page))
        .results()
        .map(heading -> heading.group(1).toLowerCase(Locale.ROOT))
        .map(heading -> heading.replaceAll("[^\\w -]", "").replace(' ', '-'))
        .toList();
  }
}
