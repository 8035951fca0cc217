package io.nereid.testrunner;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;
import org.xml.sax.SAXException;

/**
 * The outcome of one test.
 *
 * @param uniqueId JUnit's id, or empty
 * @param reason the first line of the failure or of the reason to skip it
 */
record TestResult(String name, String uniqueId, Status status, String reason) {
  enum Status {
    PASSED,
    FAILED,
    SKIPPED,
    IN_OTHER_SHARD
  }

  private static final Pattern UNIQUE_ID = Pattern.compile("unique-id: (.*)");

  static TestResult ofFailure(String name, String reason) {
    return new TestResult(name, "", Status.FAILED, reason);
  }

  /** Reads a report in JUnit's XML format, which Node.js writes too. */
  static List<TestResult> readReport(Path file) throws IOException {
    try {
      Element root =
          DocumentBuilderFactory.newInstance()
              .newDocumentBuilder()
              .parse(file.toFile())
              .getDocumentElement();
      return listElements(root, "testcase").stream().map(TestResult::parseTestCase).toList();
    } catch (ParserConfigurationException | SAXException e) {
      throw new IOException(file + " is not XML: " + e.getMessage(), e);
    }
  }

  private static TestResult parseTestCase(Element testCase) {
    String className = testCase.getAttribute("classname").replaceFirst(".*\\.", "");
    // Node.js gives every test the class name "test".
    String name = (className.equals("test") ? "" : className + ".") + testCase.getAttribute("name");
    String uniqueId =
        UNIQUE_ID
            .matcher(testCase.getTextContent())
            .results()
            .map(match -> match.group(1))
            .findFirst()
            .orElse("");
    for (String tag : List.of("failure", "error", "skipped")) {
      List<Element> elements = listElements(testCase, tag);
      if (!elements.isEmpty()) {
        String reason = getReason(elements.getFirst());
        Status skipStatus =
            reason.equals(ShardCondition.SKIP_REASON) ? Status.IN_OTHER_SHARD : Status.SKIPPED;
        return new TestResult(
            name, uniqueId, tag.equals("skipped") ? skipStatus : Status.FAILED, reason);
      }
    }
    return new TestResult(name, uniqueId, Status.PASSED, "");
  }

  private static String getReason(Element element) {
    String text = element.getAttribute("message") + "\n" + element.getTextContent();
    return text.strip().lines().findFirst().orElse("");
  }

  private static List<Element> listElements(Element parent, String tag) {
    NodeList nodes = parent.getElementsByTagName(tag);
    return IntStream.range(0, nodes.getLength()).mapToObj(i -> (Element) nodes.item(i)).toList();
  }
}
