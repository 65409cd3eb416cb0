package lantern.sim;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;

/**
 * A safety rule, and a change to the product that breaks it: one paragraph of a file in {@code
 * mutants/}. Its lines are the rule, its file, the code that keeps it, and code that breaks it. A
 * fifth line names the test that must fail, as {@code sim.AREA.CLASS} or with {@code #METHOD}.
 *
 * @param scenario the test that must notice, or empty if random seeds must
 */
record Mutant(String rule, Path file, String right, String wrong, String scenario) {
  /**
   * @param module the server's folder
   */
  static List<Mutant> all(Path module) throws IOException {
    var rules = new StringJoiner("\n\n");
    try (var files = Files.list(module.resolve("src/test/resources/lantern/sim/mutants"))) {
      for (var file : files.sorted().toList()) rules.add(Files.readString(file).strip());
    }
    return Arrays.stream(rules.toString().split("\n\n"))
        .map(paragraph -> paragraph.lines().filter(line -> !line.startsWith("#")).toList())
        .filter(lines -> !lines.isEmpty())
        .map(
            lines ->
                new Mutant(
                    lines.get(0),
                    module.resolve("src/main/java/lantern").resolve(lines.get(1)),
                    lines.get(2),
                    lines.get(3),
                    lines.size() > 4 ? lines.get(4) : ""))
        .toList();
  }

  boolean isSimulated() {
    return scenario.isEmpty() || scenario.startsWith("sim.");
  }

  /** A world that never settles counts only against such a rule. */
  boolean isOfProgress() {
    return rule.startsWith("Progress: ");
  }

  /** The file with the rule broken. The code that keeps it is found whatever its spacing. */
  String brokenSource() throws IOException {
    String anySpacing =
        right
            .replace(" ", "")
            .chars()
            .mapToObj(c -> Pattern.quote(Character.toString(c)))
            .collect(Collectors.joining("\\s*"));
    Matcher found = Pattern.compile(anySpacing).matcher(Files.readString(file));
    if (!found.find()) throw new IllegalStateException(file + " no longer has: " + right);
    return found.replaceFirst(Matcher.quoteReplacement(wrong));
  }

  void compileInto(Path folder, String classPath) throws IOException {
    Path source = Files.writeString(folder.resolve(file.getFileName()), brokenSource());
    String[] options = {"-proc:none", "-cp", classPath, "-d", folder.toString(), source.toString()};
    if (ToolProvider.getSystemJavaCompiler().run(null, null, null, options) != 0) {
      throw new IllegalStateException("does not compile: " + wrong);
    }
  }
}
