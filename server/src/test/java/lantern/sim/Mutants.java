package lantern.sim;

import java.io.File;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.opentest4j.AssertionFailedError;

/**
 * Breaks each safety rule on purpose, and requires the simulator to notice. {@code scripts/simulate
 * mutants} starts it. The rules are in {@code mutants.txt}.
 */
public final class Mutants {
  private static final Path SOURCE = Path.of("server/src/main/java/lantern");
  private static final Path RULES = Path.of("server/src/test/resources/lantern/sim/mutants.txt");
  private static final String CLASS_PATH = System.getProperty("java.class.path");
  private static final String SEEDS = "3000";

  private record Mutant(String rule, String file, String right, String wrong) {}

  private Mutants() {}

  /** With an argument, only the rules whose names contain it. */
  public static void main(String[] args) throws IOException, InterruptedException {
    int caught = 0;
    int missed = 0;
    for (String paragraph : Files.readString(RULES).split("\n\n")) {
      List<String> lines = paragraph.lines().filter(line -> !line.startsWith("#")).toList();
      if (lines.isEmpty() || (args.length > 0 && !lines.getFirst().contains(args[0]))) continue;
      var mutant = new Mutant(lines.get(0), lines.get(1), lines.get(2), lines.get(3));
      String scenarios = lines.size() > 4 ? lines.get(4) : "";
      String finding = simulate(compile(mutant), mutant.rule.startsWith("Progress: "), scenarios);
      System.out.printf(
          "%s%n    %s%n",
          mutant.rule, finding == null ? "NOT CAUGHT (or its JVM crashed)" : finding);
      if (finding == null) missed++;
      else caught++;
    }
    System.out.println(caught + " passed, " + missed + " failed");
    System.exit(missed == 0 ? 0 : 1);
  }

  private static Path compile(Mutant mutant) throws IOException {
    String anySpacing =
        mutant
            .right
            .replace(" ", "")
            .chars()
            .mapToObj(c -> Pattern.quote(Character.toString(c)))
            .collect(Collectors.joining("\\s*"));
    Matcher right =
        Pattern.compile(anySpacing).matcher(Files.readString(SOURCE.resolve(mutant.file)));
    if (!right.find())
      throw new IllegalStateException(mutant.file + " no longer has: " + mutant.right);
    Path folder = Files.createTempDirectory(Path.of("server/target"), "mutant");
    Path file = folder.resolve(Path.of(mutant.file).getFileName());
    Files.writeString(file, right.replaceFirst(Matcher.quoteReplacement(mutant.wrong)));
    String[] options = {"-proc:none", "-cp", CLASS_PATH, "-d", folder.toString(), file.toString()};
    if (ToolProvider.getSystemJavaCompiler().run(null, null, null, options) != 0) {
      throw new IllegalStateException("does not compile: " + mutant.wrong);
    }
    return folder;
  }

  /** The first wrong answer, or null. Never settling counts only against a rule of progress. */
  private static String simulate(Path classes, boolean isOfProgress, String scenarios)
      throws IOException, InterruptedException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String path = classes + File.pathSeparator + CLASS_PATH;
    var run =
        new ProcessBuilder(
                java,
                "-XX:+UseParallelGC",
                "--enable-native-access=ALL-UNNAMED",
                "--add-exports=java.base/jdk.internal.vm=ALL-UNNAMED",
                "-Dfailures=" + SEEDS,
                "-Dscenarios=" + scenarios,
                "-cp",
                path,
                Hunt.class.getName())
            .redirectErrorStream(true)
            .start();
    try (var output = run.inputReader()) {
      return output
          .lines()
          .filter(line -> line.contains(": broken"))
          .filter(line -> isOfProgress || !line.contains("broken: in the end"))
          .map(line -> line.split(";", 2)[0])
          .filter(line -> !line.startsWith("seed ") || passesUnbroken(line))
          .findFirst()
          .orElse(null);
    } finally {
      run.destroyForcibly().waitFor();
    }
  }

  private static boolean passesUnbroken(String finding) {
    try {
      Seeds.run(Long.parseLong(finding.split(" ", 3)[1]), false);
      return true;
    } catch (AssertionError alsoUnbroken) {
      System.out.println("    also fails unbroken: " + finding);
      return false;
    }
  }

  /** Runs with the broken class: first the scripted traces, then random seeds. */
  static final class Hunt {
    static void main() throws ReflectiveOperationException {
      // What these assert is beyond the judge, so their own failures count too.
      String scenarios = System.getProperty("scenarios");
      if (!scenarios.isEmpty()) play(Class.forName("lantern.sim." + scenarios), "broken: ");
      play(BadDiskTest.class, "");
      play(NewEpochTest.class, "");
      Seeds.main(new String[] {"1", SEEDS});
    }

    private static void play(Class<?> traces, String assertionPrefix)
        throws ReflectiveOperationException {
      for (var trace : traces.getDeclaredMethods()) {
        if (!trace.isAnnotationPresent(Test.class)) continue;
        try {
          trace.invoke(traces.getDeclaredConstructor().newInstance());
        } catch (InvocationTargetException e) {
          String prefix = e.getCause() instanceof AssertionFailedError ? assertionPrefix : "";
          System.out.println(trace.getName() + ": " + prefix + e.getCause().getMessage());
        }
      }
    }
  }
}
