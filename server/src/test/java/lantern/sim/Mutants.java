package lantern.sim;

import java.io.File;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import lantern.ExpectedFailure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Breaks each safety rule on purpose, and requires the simulator to notice. {@code scripts/simulate
 * mutants} starts it. The rules are in {@code mutants/}, by area.
 */
public final class Mutants {
  private static final Path MODULE = Path.of("server");
  private static final String CLASS_PATH = System.getProperty("java.class.path");
  private static final String SEEDS = System.getProperty("seeds", "1000");
  private static final String SCENARIO_FAILED = "scenario ";
  private static final String SCENARIOS_ENDED = "no more scenarios";

  /**
   * {@code simulated} or {@code real}, for only the rules whose tests use that clock. Those on a
   * real one must not be starved of processor time, since a timeout would pass for a catch.
   */
  private static final String CLOCK = System.getProperty("clock", "");

  private static final int CORES = Runtime.getRuntime().availableProcessors();

  /** Most rules fall to the first few seeds, and any later seed that was begun is wasted. */
  private static final int CORES_FOR_SEEDS = Math.min(2, CORES);

  private static final int CORES_THAT_TESTS_SEE = 4;

  private Mutants() {}

  /** With arguments, only the rules whose names contain one of them. */
  public static void main(String[] args)
      throws IOException, InterruptedException, ExecutionException {
    var verdicts = new ArrayList<Future<Boolean>>();
    var mutants =
        Mutant.all(MODULE).stream()
            .filter(it -> args.length == 0 || Arrays.stream(args).anyMatch(it.rule()::contains))
            .filter(it -> CLOCK.isEmpty() || CLOCK.equals(it.isSimulated() ? "simulated" : "real"))
            // A hunt through seeds can be long, so none is left for the end.
            .sorted(Comparator.comparing(it -> !it.scenario().isEmpty()))
            .toList();
    var freeCores = new Semaphore(CORES);
    try (var pool = Executors.newCachedThreadPool()) {
      for (var mutant : mutants) {
        freeCores.acquire(coresFor(mutant));
        verdicts.add(
            pool.submit(
                () -> {
                  try {
                    return isCaught(mutant);
                  } finally {
                    freeCores.release(coresFor(mutant));
                  }
                }));
      }
    }
    int missed = 0;
    for (var verdict : verdicts) if (!verdict.get()) missed++;
    System.out.println(verdicts.size() - missed + " passed, " + missed + " failed");
    System.exit(missed == 0 && !verdicts.isEmpty() ? 0 : 1);
  }

  private static int coresFor(Mutant mutant) {
    return mutant.scenario().isEmpty() ? CORES_FOR_SEEDS : 1;
  }

  private static boolean isCaught(Mutant mutant) throws IOException, InterruptedException {
    Path classes = Files.createTempDirectory(MODULE.resolve("target"), "mutant");
    try {
      mutant.compileInto(classes, CLASS_PATH);
    } catch (IllegalStateException unfit) {
      System.out.println("NOT CAUGHT: " + mutant.rule() + "; " + unfit.getMessage());
      return false;
    }
    var run = start(mutant, classes);
    try {
      var finding = firstWrongAnswer(mutant, run);
      long seconds = run.info().totalCpuDuration().orElse(Duration.ZERO).toSeconds();
      System.out.println(
          finding
              .map(it -> mutant.rule() + " (" + seconds + " s)\n    " + it)
              .orElse("NOT CAUGHT: " + mutant.rule() + "; or its JVM crashed"));
      return finding.isPresent();
    } finally {
      run.destroyForcibly().waitFor();
    }
  }

  /** Starts a JVM with the broken class. */
  private static Process start(Mutant mutant, Path classes) throws IOException {
    var command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-XX:+UseTransparentHugePages",
                "-Xmn200m",
                // A scenario ends before the optimizing compiler has paid for itself.
                "-XX:TieredStopAtLevel=" + (mutant.scenario().isEmpty() ? 4 : 1),
                "-XX:ActiveProcessorCount="
                    + (mutant.scenario().isEmpty() ? CORES_FOR_SEEDS : CORES_THAT_TESTS_SEE),
                "-Xmx3g",
                "--enable-native-access=ALL-UNNAMED",
                "--add-exports=java.base/jdk.internal.vm=ALL-UNNAMED",
                "-Dfailures=" + SEEDS,
                "-cp",
                classes + File.pathSeparator + CLASS_PATH));
    command.addAll(
        mutant.scenario().isEmpty()
            ? List.of(Seeds.class.getName(), "1", SEEDS)
            : List.of(Scenarios.class.getName(), mutant.scenario(), classes.toString()));
    return new ProcessBuilder(command).redirectErrorStream(true).start();
  }

  private static Optional<String> firstWrongAnswer(Mutant mutant, Process run) {
    return run.inputReader()
        .lines()
        .takeWhile(line -> !line.equals(SCENARIOS_ENDED))
        .map(line -> line.split(";", 2)[0])
        .filter(line -> mutant.isOfProgress() || !line.contains("broken: in the end"))
        .filter(line -> line.startsWith(SCENARIO_FAILED) || isSeedThatItBreaks(line))
        .findFirst();
  }

  private static boolean isSeedThatItBreaks(String finding) {
    if (!finding.startsWith("seed ") || !finding.contains(": broken")) return false;
    try {
      Seeds.run(Long.parseLong(finding.split(" ", 3)[1]), false);
      return true;
    } catch (AssertionError alsoUnbroken) {
      System.out.println("    also fails unbroken: " + finding);
      return false;
    }
  }

  /** Runs scripted tests with the broken class. The build has shown that they pass without it. */
  static final class Scenarios {
    /** Takes the scenario, and a folder for its files. */
    static void main(String[] args) throws ReflectiveOperationException, IOException {
      for (var test : named(args[0])) play(test, Path.of(args[1]));
      System.out.println(SCENARIOS_ENDED);
      System.in.readAllBytes(); // The runner reads this JVM's processor time, and then ends it.
    }

    static void play(Method test, Path scratch) throws ReflectiveOperationException, IOException {
      var constructor = test.getDeclaringClass().getDeclaredConstructor();
      constructor.setAccessible(true);
      test.setAccessible(true);
      Object instance = constructor.newInstance();
      for (var field : test.getDeclaringClass().getDeclaredFields()) {
        if (!field.isAnnotationPresent(TempDir.class)) continue;
        field.setAccessible(true);
        field.set(instance, Files.createTempDirectory(scratch, "test"));
      }
      try {
        for (var setUp : test.getDeclaringClass().getDeclaredMethods()) {
          if (!setUp.isAnnotationPresent(BeforeEach.class)) continue;
          setUp.setAccessible(true);
          setUp.invoke(instance);
        }
        test.invoke(instance);
      } catch (InvocationTargetException e) {
        System.out.println(SCENARIO_FAILED + test.getName() + ": " + e.getCause());
      }
    }

    /** Takes {@code CLASS} or {@code CLASS#METHOD}, with the package below {@code lantern}. */
    static List<Method> named(String scenario) throws ClassNotFoundException {
      String[] parts = scenario.split("#", 2);
      var type = Class.forName("lantern." + parts[0]);
      return Arrays.stream(type.getDeclaredMethods())
          .filter(method -> method.isAnnotationPresent(Test.class))
          // A marked test fails with no mutant too.
          .filter(method -> ExpectedFailure.markOf(method).isEmpty())
          .filter(method -> parts.length == 1 || method.getName().equals(parts[1]))
          .sorted(Comparator.comparing(Method::getName))
          .toList();
    }
  }
}
